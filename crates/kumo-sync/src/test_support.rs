//! Keys, graphs and signed runs for unit tests.

use kumo_chain::{ChainState, Genesis, Member, Role};
use kumo_log::{EntriesBuilder, EntryFields, Head, Keypair, LogWriter, Payload, Run};
use kumo_order::Graph;

/// The seed of a member whose key is misused.
pub const STOLEN: u8 = 1;
/// The seed of another member.
pub const HONEST: u8 = 2;

/// The key pair with `seed`.
pub fn get_keypair(seed: u8) -> Keypair {
    Keypair::from_seed([seed; 32])
}

/// An empty graph in which both members have every role.
pub fn create_graph() -> Graph {
    let members = [STOLEN, HONEST].map(|seed| Member {
        name: seed.to_string(),
        key: get_keypair(seed).public_key(),
        roles: Role::ALL.into(),
    });
    let application = String::new();
    let genesis = Genesis {
        nonce: [0; 16],
        application,
        rules_version: 1,
        parameters: Default::default(),
        members: members.into(),
    };
    Graph::new(&ChainState::new(genesis).unwrap())
}

/// A new log of the member with `seed`.
pub fn open_log(graph: &Graph, seed: u8, nonce: u64) -> LogWriter {
    let nonce = u128::from(nonce).to_le_bytes();
    LogWriter::new(get_keypair(seed), *graph.chain().database(), nonce)
}

/// The first operation of such a log.
pub fn write_first_run(graph: &Graph, seed: u8, nonce: u64, heads: &[Head], bytes: &[u8]) -> Run {
    append_run(&mut open_log(graph, seed, nonce), heads, bytes)
}

/// Appends one operation.
pub fn append_run(log: &mut LogWriter, heads: &[Head], bytes: &[u8]) -> Run {
    let mut builder = EntriesBuilder::default();
    let payload = Payload::Operation {
        bytes,
        writer_applied: true,
        request: None,
    };
    builder.push(&EntryFields {
        timestamp_ms: 0,
        checkpoint_count: 0,
        heads,
        payload,
    });
    log.append(&builder.finish()).remove(0)
}
