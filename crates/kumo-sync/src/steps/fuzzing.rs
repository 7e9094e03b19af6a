//! The check behind the `steps` fuzz target.

use std::{collections::BTreeMap, sync::Arc};

use kumo_chain::{ChainState, Genesis, Member, Role};
use kumo_log::Keypair;
use kumo_store::{
    FileSystem, FrameList, MemoryFileSystem, StoreError, view_store::count_common_prefix,
};

use super::*;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

impl BaseRows for Rows {
    type Error = StoreError;

    fn get_sorted(
        &self,
        keys: &[&[u8]],
        visit: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<(), StoreError> {
        let values = keys.iter().map(|key| self.get(*key)).enumerate();
        values.for_each(|(index, value)| value.into_iter().for_each(|value| visit(index, value)));
        Ok(())
    }

    fn seek_prefixes(
        &self,
        prefixes: &[&[u8]],
        visit: &mut impl FnMut(usize, &[u8], &[u8]),
    ) -> Result<(), StoreError> {
        for (index, prefix) in prefixes.iter().enumerate() {
            (self.range(prefix.to_vec()..).take(1))
                .for_each(|(key, value)| visit(index, key, value));
        }
        Ok(())
    }
}

/// Each difference spans this many checkpoints, and each checkpoint writes this many rows.
const DIFFERENCE_LENGTH: usize = 2;
const CHECKPOINT_WRITE_COUNT: usize = 3;
const MAX_WRITE_COUNT: usize = 48;

/// Reads `input` as a position, a change of one frame, and 2 bytes per write. Encodes the step from that position, and
/// decodes it with the change. Panics if an unchanged step fails, or if an accepted one gives other rows than the writes.
/// `input` is also decoded and learned as a plain piece, and decoded as the difference of a chain state.
pub fn check_step(input: &[u8]) {
    let (chain, keypair) = create_chain();
    let _ = chain.apply_difference(input);
    let _ = ChangeList::default().decode(input, input.len().is_multiple_of(2));
    let Some((&[position, mode, frame_index, offset, mask], writes)) = input.split_first_chunk()
    else {
        return;
    };
    let views = apply_writes(writes.as_chunks().0);
    let frame = StepFrame::Piece(0, change_list::compress_bytes(input).into());
    let _ = StepDecoder::default().learn_frame(&frame.encode(), &views[views.len() - 1]);
    let file_system: Arc<dyn FileSystem> = Arc::new(MemoryFileSystem::new());
    let (index, position) = (
        write_differences(&file_system, &views),
        usize::from(position) % views.len(),
    );
    let Some(plan) = index.plan_step([position as u64; 2], u64::MAX, 0) else {
        return;
    };
    let encoding = [Encoding::Plain, Encoding::Modeled][usize::from(mode & 1)];
    let (differences, output) = (
        index.find_differences(plan.id).unwrap(),
        StepEncoder::create_output(&file_system).unwrap(),
    );
    let step = (plan.id, encoding, 0);
    let mut encoder = StepEncoder::start(
        &file_system,
        step,
        &differences,
        (&chain, |_: &[u8]| true),
        keypair,
        (output.clone(), 0),
    )
    .unwrap();
    while !encoder.encode_pieces(1).unwrap() {}
    let mut frames = Vec::from_iter(
        (0..output.count_frames()).map(|index| output.read_frame(index).unwrap().to_vec()),
    );
    let frame = &mut frames[usize::from(frame_index) % output.count_frames()];
    let offset = usize::from(offset) % frame.len();
    frame[offset] ^= mask;
    match apply_frames(
        &file_system,
        &chain,
        &views[position],
        &frames,
        encoding,
        mode & 2 != 0,
    ) {
        Ok(rows) => assert_eq!(rows, views[plan.id.end_count as usize]),
        Err(error) => assert_ne!(mask, 0, "{error}"),
    }
}

fn create_chain() -> (ChainState, Keypair) {
    let keypair = Keypair::from_seed([1; 32]);
    let member = Member {
        name: "hub".into(),
        key: keypair.public_key(),
        roles: Role::ALL.into(),
    };
    let genesis = Genesis {
        nonce: [0; 16],
        application: String::new(),
        rules_version: 1,
        parameters: Default::default(),
        members: vec![member],
    };
    (ChainState::new(genesis).unwrap(), keypair)
}

/// The view after each checkpoint. Few keys and values make rows return to earlier ones, and one value fills a piece.
fn apply_writes(writes: &[[u8; 2]]) -> Vec<Rows> {
    let mut views = vec![Rows::new()];
    for writes in writes[..writes.len().min(MAX_WRITE_COUNT)].chunks(CHECKPOINT_WRITE_COUNT) {
        let mut rows = views[views.len() - 1].clone();
        for &[key, value] in writes {
            let key = match key {
                ..160 => vec![b's' + key % 2, b'a' + key % 3, 0, key % 12],
                _ => format!("t{:04b}-name-of-a-task", key % 16).into(),
            };
            match value {
                0..64 => rows.remove(&key),
                64..68 => rows.insert(key, vec![b' '; 32 << 10]),
                _ => rows.insert(key, vec![value % 3; usize::from(value % 8)]),
            };
        }
        views.push(rows);
    }
    views
}

fn write_differences(file_system: &Arc<dyn FileSystem>, views: &[Rows]) -> DifferenceIndex {
    let mut index = DifferenceIndex::default();
    for (start, views) in views
        .windows(DIFFERENCE_LENGTH + 1)
        .enumerate()
        .step_by(DIFFERENCE_LENGTH)
    {
        let [start_count, end_count] = [start, start + DIFFERENCE_LENGTH].map(|count| count as u64);
        let info = DifferenceInfo {
            start_count,
            end_count,
            end_length: end_count,
            step_bytes: 0,
            byte_count: 0,
        };
        let metadata = [start_count, end_count].map(|count| vec![count as u8]);
        let mut writer = DifferenceWriter::create(file_system, info, metadata, 0).unwrap();
        let mut previous_key = &[][..];
        for key in std::collections::BTreeSet::from_iter(views.iter().flat_map(Rows::keys)) {
            let values = Vec::from_iter(views.iter().map(|rows| rows.get(key).map(Vec::as_slice)));
            let length = count_common_prefix(std::mem::replace(&mut previous_key, key), key) + 1;
            if values.iter().any(|value| *value != values[0]) {
                let unique_length = length * usize::from(values[0].is_some());
                (writer.push_row(key, unique_length, [values[0], values[DIFFERENCE_LENGTH]]))
                    .unwrap();
            }
        }
        index.push_difference(writer.finish().unwrap());
    }
    index
}

/// Returns `base` after the step with `frames`. With `is_resumed`, a second decoder takes over after the first piece.
fn apply_frames(
    file_system: &Arc<dyn FileSystem>,
    chain: &ChainState,
    base: &Rows,
    frames: &[Vec<u8>],
    encoding: Encoding,
    is_resumed: bool,
) -> Result<Rows, StoreError> {
    let header = StepHeader::verify_frame(&frames[0], chain)?;
    let (plain_frames, mut decoder) = (
        FrameList::create(file_system, "steps/plain")?,
        StepDecoder::default(),
    );
    for (index, frame) in frames.iter().enumerate() {
        let frame = match encoding {
            Encoding::Plain => frame.clone(),
            Encoding::Modeled => decoder.decode_frame(frame, base)?,
        };
        if is_resumed && index == 1 {
            decoder = StepDecoder::default();
            decoder.learn_frame(&frame, base)?;
        }
        plain_frames.append_frame(&frame, 0)?;
    }
    let mut rows = base.clone();
    read_plain_pieces(&plain_frames, &header, chain, |changes| {
        for change in changes.iter() {
            match change.value {
                Some(value) => rows.insert(change.key.to_vec(), value.to_vec()),
                None => rows.remove(change.key),
            };
        }
        Ok::<_, StoreError>(())
    })?;
    Ok(rows)
}

#[test]
fn a_step_from_any_position_gives_the_written_rows_and_a_changed_one_never_gives_others() {
    use rand::{RngExt, SeedableRng};
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for index in 0..200 {
        let mut input = Vec::from_iter((0..5 + 2 * MAX_WRITE_COUNT).map(|_| random.random::<u8>()));
        input[4] *= index % 2;
        check_step(&input);
    }
}
