//! Tests of framing and reassembly, without sockets.

use proptest::{collection::vec, prelude::*};

use super::{
    frame::Prefix,
    inbox::{Inbox, Item, Message},
    *,
};
use crate::MAX_MESSAGE_BYTES;

fn parse_all(inbox: &mut Inbox, mut input: &[u8]) -> Result<Vec<Message>, LinkError> {
    let mut messages = Vec::new();
    while let Some(item) = inbox.parse(&mut input)? {
        if let Item::Message(message) = item {
            messages.push(message);
        }
    }
    assert!(input.is_empty());
    Ok(messages)
}

fn write_all(outbox: &mut Outbox, max_chunk_length: usize, output: &mut Vec<u8>) {
    while let Some(channel) = outbox.find_next_channel() {
        outbox.write_frame(channel, max_chunk_length, output);
    }
}

fn encode_start(channel: Channel, message_length: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    let message_length = message_length as u32;
    Frame::Start {
        channel,
        message_length,
        chunk_length: 0,
        skipped: None,
    }
    .encode(&mut bytes);
    bytes
}

fn create_message(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn interleaved_messages_arrive_in_order_per_channel(
        messages in vec((0..Channel::ALL.len(), prop_oneof![0..3_usize, 0..9000_usize]), 0..20),
        chunk_length in 1..3000_usize,
        read_length in 1..500_usize,
    ) {
        let mut expected: Vec<_> = messages
            .iter()
            .map(|&(index, length)| (Channel::ALL[index], create_message(length)))
            .collect();
        let (mut outbox, mut output) = (Outbox::default(), Vec::new());
        for (channel, message) in &expected {
            outbox.push(*channel, message.clone()).unwrap();
            outbox.write_frame(*channel, chunk_length, &mut output);
        }
        write_all(&mut outbox, chunk_length, &mut output);
        let mut inbox = Inbox::new(Arc::default());
        let mut actual: Vec<_> = output
            .chunks(read_length)
            .flat_map(|bytes| parse_all(&mut inbox, bytes).unwrap())
            .map(|message| (message.channel, message.bytes))
            .collect();
        expected.sort_by_key(|(channel, _)| *channel as u8);
        actual.sort_by_key(|(channel, _)| *channel as u8);
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn arbitrary_input_yields_no_more_bytes_than_it_has(input in vec(0..8_u8, 0..200)) {
        let messages = parse_all(&mut Inbox::new(Arc::default()), &input).unwrap_or_default();
        let byte_count: usize = messages.iter().map(|message| message.bytes.len()).sum();
        prop_assert!(byte_count <= input.len());
    }
}

#[test]
fn message_length_is_limited() {
    let parse = |length| {
        parse_all(
            &mut Inbox::new(Arc::default()),
            &encode_start(Channel::Bulk, length),
        )
    };
    assert!(parse(MAX_MESSAGE_BYTES).is_ok());
    assert!(matches!(
        parse(MAX_MESSAGE_BYTES + 1),
        Err(LinkError::MessageTooLarge(..))
    ));
}

#[test]
fn unknown_keys_share_one_memory_budget() {
    let budget = Arc::new(Semaphore::new(MAX_MESSAGE_BYTES));
    let start_message = || {
        let mut inbox = Inbox::new(Arc::default());
        inbox.unknown_key_budget = Some(budget.clone());
        parse_all(&mut inbox, &encode_start(Channel::Bulk, MAX_MESSAGE_BYTES)).map(|_| inbox)
    };
    let first_inbox = start_message().unwrap();
    assert!(matches!(
        start_message(),
        Err(LinkError::UnknownKeyBudget(_))
    ));
    drop(first_inbox);
    assert!(start_message().is_ok());
}

#[test]
fn send_queue_is_limited() {
    let (mut outbox, message) = (Outbox::default(), Bytes::from(vec![0; 16 << 20]));
    let results = (0..8).map(|_| outbox.push(Channel::Control, message.clone()).is_ok());
    assert_eq!(results.filter(|is_ok| *is_ok).count(), 7);
}

/// Cuts a transfer of `message` after 60,000 bytes, and sends it again. Returns the second
/// transfer's length and result.
fn resume_transfer(
    message: &Bytes,
    damages_prefix: bool,
) -> (usize, Result<Vec<Message>, LinkError>) {
    let partial_messages = SharedPartialMessages::default();
    let encode = |offers: Vec<Prefix>| {
        let (mut outbox, mut output) = (Outbox::default(), Vec::new());
        offers
            .into_iter()
            .for_each(|prefix| outbox.add_offer(prefix));
        outbox.push(Channel::Bulk, message.clone()).unwrap();
        write_all(&mut outbox, MAX_MESSAGE_BYTES, &mut output);
        output
    };
    let mut output = encode(Vec::new());
    output[1000] ^= u8::from(damages_prefix);
    let mut inbox = Inbox::new(partial_messages.clone());
    assert!(parse_all(&mut inbox, &output[..60_000]).unwrap().is_empty());
    let partial_message = inbox.take_partial_message().unwrap();

    // The shared list no longer has the message, as after its completion on another link.
    let mut inbox = Inbox::new(partial_messages);
    let offers = [(); 2].map(|()| inbox.pin_offer(partial_message.clone()));
    assert_eq!(offers[1], None, "a prefix is offered once");
    let output = encode(offers.into_iter().flatten().collect());
    let result = parse_all(&mut inbox, &output);
    (output.len(), result)
}

#[test]
fn resumed_message_skips_the_received_prefix() {
    let message = create_message(100_000);
    let (byte_count, result) = resume_transfer(&message, false);
    assert!(byte_count < 40_100, "{byte_count} bytes were sent again");
    assert_eq!(result.unwrap()[0].bytes, message);
}

#[test]
fn damaged_prefix_is_detected() {
    let (_, result) = resume_transfer(&create_message(100_000), true);
    assert!(matches!(result, Err(LinkError::Protocol(_))));
}
