//! A writer's signature of its log, and of the confirmed chain that the log follows.

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{
    DatabaseId, DecodeError, Domain, Hash, Head, Keypair, PublicKey, Signature, codec::read_array,
    id::implement_hex,
};

/// Set in the last byte of an encoded signature if a term follows. That bit is 0 in every valid Ed25519
/// signature, so a signature without a term has the encoding of earlier releases.
const TERM_FLAG: u8 = 0x80;

/// Identifies a **term**: consecutive checkpoints that one leader proposed. It is the start of the first one's hash.
///
/// Two chains that have the same term at a checkpoint count are equal up to that count.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TermId(pub [u8; 8]);
implement_hex!(TermId, 8, "a term id (16 hex digits)");

/// The signature of a log's length and chain hash. The default is no valid signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunSignature {
    /// The Ed25519 signature, which also covers `term`.
    pub value: Signature,
    /// The term at the checkpoint count of each entry in the run. A chain under protocol version 1 has none.
    pub term: Option<TermId>,
}

impl RunSignature {
    pub(crate) fn sign(
        keypair: &Keypair,
        database: &DatabaseId,
        (head, hash): (Head, Hash),
        term: Option<TermId>,
    ) -> Self {
        let value = keypair.sign(Domain::Run, database, &encode_message(head, hash, term));
        Self { value, term }
    }

    pub(crate) fn verify(
        &self,
        writer: &PublicKey,
        database: &DatabaseId,
        (head, hash): (Head, Hash),
    ) -> bool {
        let message = encode_message(head, hash, self.term);
        writer.verify(Domain::Run, database, &message, &self.value)
    }

    pub(crate) fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.add_flag().to_bytes());
        output.extend(self.term.iter().flat_map(|term| term.0));
    }

    pub(crate) fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        Self::from_flagged(read_array(input)?, || read_array(input).map(TermId))
    }

    fn add_flag(&self) -> Signature {
        let mut bytes = self.value.to_bytes();
        bytes[63] = bytes[63] & !TERM_FLAG | self.term.map_or(0, |_| TERM_FLAG);
        Signature::from_bytes(bytes)
    }

    fn from_flagged<E>(
        mut bytes: [u8; 64],
        read_term: impl FnOnce() -> Result<TermId, E>,
    ) -> Result<Self, E> {
        let term = (bytes[63] & TERM_FLAG != 0).then(read_term).transpose()?;
        bytes[63] &= !TERM_FLAG;
        let value = Signature::from_bytes(bytes);
        Ok(Self { value, term })
    }
}

fn encode_message(head: Head, hash: Hash, term: Option<TermId>) -> Vec<u8> {
    let term = term.as_ref().map_or(&[][..], |term| &term.0);
    [&head.log.0[..], &head.length.to_le_bytes(), &hash.0, term].concat()
}

impl Serialize for RunSignature {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.term {
            Some(term) => (self.add_flag(), term).serialize(serializer),
            None => self.add_flag().serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for RunSignature {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, SignatureVisitor)
    }
}

struct SignatureVisitor;

impl<'de> Visitor<'de> for SignatureVisitor {
    type Value = RunSignature;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a signature, and a term id if its last bit is set")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<RunSignature, A::Error> {
        let build_error = || A::Error::invalid_length(0, &self);
        let flagged: Signature = fields.next_element()?.ok_or_else(build_error)?;
        RunSignature::from_flagged(flagged.to_bytes(), || {
            fields.next_element()?.ok_or_else(build_error)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EntriesBuilder, EntryFields, LogWriter, Payload, batch::Batch, codec};

    #[test]
    fn the_term_of_a_run_is_signed_and_survives_both_encodings() {
        let (database, mut builder) = (DatabaseId([1; 32]), EntriesBuilder::default());
        builder.push(&EntryFields {
            timestamp_ms: 0,
            checkpoint_count: 1,
            heads: &[],
            payload: Payload::Empty,
        });
        let (entries, terms) = (
            builder.finish(),
            [None, Some(TermId([0; 8])), Some(TermId([7; 8]))],
        );
        let mut writer = LogWriter::new(Keypair::from_seed([2; 32]), database, [3; 16]);
        for term in terms {
            let batch = Batch::encode(writer.append_in_term(&entries, term));
            assert_eq!(Batch::decode(batch.bytes().clone()).as_ref(), Ok(&batch));
            let mut run = batch.runs()[0].clone();
            let bytes = codec::encode(&run.signature);
            assert_eq!(codec::decode("signature", &bytes), Ok(run.signature));
            assert_eq!(bytes == codec::encode(&run.signature.value), term.is_none());
            for other in terms {
                run.signature.term = other;
                assert_eq!(run.verify(&database).is_ok(), other == term);
            }
        }
    }
}
