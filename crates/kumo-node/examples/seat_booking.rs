//! A custom application: seats on a bus, each of which one member can book.
//!
//! A depot and a kiosk book the same seat while they are disconnected. Once they meet, both show the
//! same holder, and list the other booking as a conflict.
//!
//! Run it with `cargo run -p kumo-node --example seat_booking`. `docs/guides/first-application.md` explains it.

use std::error::Error;
use std::ops::ControlFlow;
use std::time::Duration;

use kumo_node::chain::{Change, Member, Role};
use kumo_node::view::{
    Application, Conflict, Context, KeyList, Outcome, Reason, Rows, Slot, Transaction, ViewKind,
};
use kumo_node::{DataDirectory, Identity, Node, NodeOptions, Settings, WriteOptions};

const TIMEOUT: Duration = Duration::from_secs(60);
const SEAT_TAKEN: Reason = Reason::new(0, "seat_taken");

/// An operation is one byte, the seat's number. The seat's row holds the name of its member.
struct SeatBooking;

fn encode_key(seat: u8) -> [u8; 2] {
    [b's', seat]
}

impl Application for SeatBooking {
    fn name(&self) -> &'static str {
        "seat-booking"
    }

    fn rules_version(&self) -> u32 {
        1
    }

    fn reasons(&self) -> &'static [Reason] {
        &[SEAT_TAKEN]
    }

    fn declare_keys(&self, operation: &[u8], keys: &mut KeyList) {
        if let [seat] = *operation {
            keys.push(&encode_key(seat));
        }
    }

    fn apply(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        if operation.len() != 1 {
            return Outcome::Rejected(Reason::MALFORMED);
        }
        let seat_row = Slot::declared(0);
        if transaction.get(seat_row).is_some() {
            return Outcome::Rejected(SEAT_TAKEN);
        }
        transaction.put(seat_row, context.writer.name.as_bytes());
        Outcome::Applied
    }
}

/// Starts a node on loopback that dials `peer`, and waits until it has `confirmed_length` entries.
async fn start_node(
    directory: &DataDirectory,
    peer: Option<&Node>,
    confirmed_length: u64,
) -> Result<Node, Box<dyn Error>> {
    let settings = Settings {
        listen: Some("127.0.0.1:0".parse()?),
        peers: peer
            .iter()
            .map(|peer| peer.listen_address().to_string())
            .collect(),
        discovery: Some(false),
        ..Settings::default()
    };
    let node = Node::start(
        directory,
        SeatBooking,
        NodeOptions {
            settings,
            ..NodeOptions::default()
        },
    )?;
    node.wait_for_view(ViewKind::Latest, TIMEOUT, |view| {
        view.confirmed_length() >= confirmed_length
    })
    .await?;
    Ok(node)
}

/// Returns a line for each event.
async fn run_scenario() -> Result<Vec<String>, Box<dyn Error>> {
    let mut lines = Vec::new();
    let root = tempfile::tempdir()?;
    let [depot_directory, kiosk_directory] = ["depot", "kiosk"]
        .map(|name| DataDirectory::new(root.path().join(name)).with_runtime_directory(root.path()));
    let depot_identity = Identity::generate_founder("depot", &SeatBooking)?;
    let kiosk_identity = Identity::generate(depot_identity.database);
    depot_directory.initialize(&depot_identity, &Settings::default())?;
    kiosk_directory.initialize(&kiosk_identity, &Settings::default())?;

    let depot = start_node(&depot_directory, None, 0).await?;
    let member = Member {
        name: "kiosk".into(),
        key: kiosk_identity.public_key(),
        roles: [Role::Writer].into(),
    };
    let change = depot.change_membership(vec![Change::Put(member)]).await?;
    let enrolled_length = depot.wait_for_confirmation(change, TIMEOUT).await?.position + 1;
    let kiosk = start_node(&kiosk_directory, Some(&depot), enrolled_length).await?;

    depot.shutdown().await?;
    let kiosk_booking = kiosk
        .write_operations(vec![vec![7]], WriteOptions::default())
        .await?
        .first;
    lines.push("offline, the kiosk books seat 7".into());
    kiosk.shutdown().await?;

    let depot = start_node(&depot_directory, None, 0).await?;
    let depot_booking = depot
        .write_operations(vec![vec![7]], WriteOptions::default())
        .await?
        .first;
    depot.wait_for_confirmation(depot_booking, TIMEOUT).await?;
    lines.push("meanwhile, the depot books and confirms seat 7".into());

    let kiosk = start_node(&kiosk_directory, Some(&depot), 0).await?;
    for (name, node) in [("kiosk", &kiosk), ("depot", &depot)] {
        let receipt = node.wait_for_confirmation(kiosk_booking, TIMEOUT).await?;
        assert_eq!(receipt.outcome, Outcome::Rejected(SEAT_TAKEN));
        let view = node.read_view(ViewKind::Confirmed)?;
        assert_eq!(view.get(&encode_key(7))?.as_deref(), Some(&b"depot"[..]));
        Conflict::scan(&view, None, |conflict| {
            lines.push(format!(
                "the {name} shows seat 7 as the depot's, and a conflict for the {}",
                conflict.writer
            ));
            ControlFlow::Continue(())
        })?;
    }
    kiosk.shutdown().await?;
    depot.shutdown().await?;
    Ok(lines)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    println!("{}", run_scenario().await?.join("\n"));
    Ok(())
}

#[cfg(test)]
mod tests {
    const GUIDE: &str = include_str!("../../../docs/guides/first-application.md");

    fn list_blocks(language: &str) -> Vec<&'static str> {
        Vec::from_iter(
            GUIDE
                .split("```")
                .filter_map(|block| block.strip_prefix(language)),
        )
    }

    #[tokio::test]
    async fn both_nodes_reject_the_later_booking_as_the_guide_shows() {
        let output = super::run_scenario().await.unwrap().join("\n") + "\n";
        assert_eq!(list_blocks("text\n"), [output]);
    }

    #[test]
    fn the_guide_quotes_this_program() {
        let remove_whitespace = |text: &str| String::from_iter(text.split_whitespace());
        let source = remove_whitespace(include_str!("seat_booking.rs"));
        let blocks = list_blocks("rust\n");
        assert!(!blocks.is_empty());
        for block in blocks {
            assert!(source.contains(&remove_whitespace(block)), "{block}");
        }
    }
}
