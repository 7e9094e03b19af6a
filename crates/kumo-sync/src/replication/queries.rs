//! A member's query to a confirmer, and its answer. The application defines both bodies.

use bytes::Bytes;
use kumo_log::{DatabaseId, Domain, Keypair, PublicKey, Signature, codec};
use serde::{Deserialize, Serialize};

/// A read of history that only confirmers keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// Random, and new for each query.
    pub nonce: [u8; 16],
    /// The earlier senders. Each receiver appends the key of its link.
    pub path: Vec<PublicKey>,
    /// What to read.
    pub body: Bytes,
}

/// A confirmer's answer to a [`Query`], signed so that no relay can change it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryAnswer {
    /// The confirmer.
    pub signer: PublicKey,
    /// The result.
    pub body: Bytes,
    /// The signature of the query's nonce and of both bodies.
    pub signature: Signature,
}

impl QueryAnswer {
    /// Answers `query` with `body`.
    pub fn sign(keypair: &Keypair, database: &DatabaseId, query: &Query, body: Bytes) -> Self {
        Self {
            signer: keypair.public_key(),
            signature: keypair.sign(
                Domain::QueryAnswer,
                database,
                &encode_signed_fields(query, &body),
            ),
            body,
        }
    }

    /// Whether `signer` gave this answer to `query`.
    #[must_use]
    pub fn verify(&self, database: &DatabaseId, query: &Query) -> bool {
        let message = encode_signed_fields(query, &self.body);
        self.signer
            .verify(Domain::QueryAnswer, database, &message, &self.signature)
    }
}

fn encode_signed_fields(query: &Query, answer: &Bytes) -> Vec<u8> {
    codec::encode(&(query.nonce, &query.body, answer))
}
