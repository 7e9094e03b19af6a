//! Damaged write-ahead logs, history segments, snapshots and view stores.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use kumo_log::codec;
use kumo_store::view_store::{
    DiskViewStore, IngestionMode, StoreSnapshot, ViewStore, ViewStoreError,
};
use kumo_store::{FileSystem, MemoryFileSystem};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::network::{DEFAULT_CONFIRMER_COUNT, DEVICE, NODE_COUNT, Network};
use crate::seeds::run_sample_network;
use crate::{replace_varints, split_steps, take_byte};

const FRAME_HEADER_BYTES: usize = 20;
const MAX_EDIT_COUNT: usize = 8;
/// The kind of a frame with a block of compacted history.
const BLOCK_FRAME: u8 = 8;
/// A selector from this value on selects [`AGED_DISKS`].
pub(crate) const FIRST_AGED_SELECTOR: u8 = 128;

type Files = Vec<(String, Vec<u8>)>;

static SAMPLE_DISKS: LazyLock<[Files; NODE_COUNT]> =
    LazyLock::new(|| create_sample_disks(DEFAULT_CONFIRMER_COUNT));
static CONFIRMER_DISKS: LazyLock<[Files; NODE_COUNT]> =
    LazyLock::new(|| create_sample_disks(NODE_COUNT));
pub(crate) static AGED_DISKS: LazyLock<[Files; NODE_COUNT]> =
    LazyLock::new(|| Network::start_aged().disks.each_ref().map(read_disk));

/// Returns the disks of two confirmers and a device, and the index of one of them.
fn select_disks(selector: u8) -> (&'static [Files; NODE_COUNT], usize) {
    let disks = match selector {
        ..FIRST_AGED_SELECTOR => &SAMPLE_DISKS,
        _ => &AGED_DISKS,
    };
    (disks, usize::from(selector) % NODE_COUNT)
}

fn create_sample_disks(confirmer_count: usize) -> [Files; NODE_COUNT] {
    let network = run_sample_network(confirmer_count);
    network.disks.each_ref().map(read_disk)
}

/// Each step's opcode is the kind of edit, and its payload is a file index, a 16-bit offset and bytes.
fn edit_files(files: &Files, steps: &[u8]) -> Files {
    let mut files = files.clone();
    for (opcode, mut payload) in split_steps(steps).take(MAX_EDIT_COUNT) {
        let Some(index) = usize::from(take_byte(&mut payload)).checked_rem(files.len()) else {
            break;
        };
        let bytes = &mut files[index].1;
        let offset = usize::from(u16::from_le_bytes(
            [(); 2].map(|()| take_byte(&mut payload)),
        )) % (bytes.len() + 1);
        match opcode % 8 {
            0 => drop(files.remove(index)),
            1 => bytes.truncate(offset),
            2 => bytes[offset..]
                .iter_mut()
                .take(512)
                .for_each(|byte| *byte = 0),
            _ => bytes[offset..]
                .iter_mut()
                .zip(payload)
                .for_each(|(byte, mask)| *byte ^= mask),
        }
    }
    files
}

/// Applies `edits` to the payload of one frame of `file`, and gives every frame valid checksums.
fn edit_frame(mut file: &[u8], frame_index: usize, edits: &[u8]) -> Vec<u8> {
    let mut frames = Vec::new();
    while let Some(header) = file.split_off(..FRAME_HEADER_BYTES) {
        let length = u32::from_le_bytes(header[4..8].try_into().unwrap()) as usize;
        frames.extend(
            file.split_off(..length)
                .map(|payload| (header, payload.to_vec())),
        );
    }
    if let Some(index) = frame_index.checked_rem(frames.len()) {
        match &mut frames[index] {
            (header, payload) if header[3] == BLOCK_FRAME && edits.len() % 3 == 1 => {
                edit_outline(payload, edits);
            }
            (_, payload) => replace_varints(payload, edits),
        }
    }
    let mut output = Vec::new();
    for (header, payload) in frames {
        let offset = output.len();
        output.extend(&header[..4]);
        output.extend((payload.len() as u32).to_le_bytes());
        output.extend(xxh3_64(&payload).to_le_bytes());
        output.extend((xxh3_64_with_seed(&output[offset..], offset as u64) as u32).to_le_bytes());
        output.extend(payload);
    }
    output
}

/// Applies `edits` to the compressed outline of a block of compacted history, unless an earlier edit has broken it.
fn edit_outline(block: &mut Vec<u8>, edits: &[u8]) -> Option<()> {
    let mut pack = &block[..];
    let length = codec::read_varint(&mut pack).ok()?;
    let mut outline = zstd::decode_all(codec::read_bytes(&mut pack, length).ok()?).ok()?;
    replace_varints(&mut outline, edits);
    let outline = zstd::bulk::compress(&outline, 1).unwrap();
    *block = [&codec::encode(&outline), pack].concat();
    Some(())
}

fn read_disk(disk: &MemoryFileSystem) -> Files {
    let read_file = |(path, length): (String, u64)| {
        let mut bytes = vec![0; length as usize];
        disk.open_file(&path)
            .unwrap()
            .read_at(0, &mut bytes)
            .unwrap();
        (path, bytes)
    };
    disk.list_files().into_iter().map(read_file).collect()
}

pub(crate) fn create_disk(files: &Files) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    for (path, bytes) in files {
        disk.create_directory(path.rsplit_once('/').unwrap_or_default().0)
            .unwrap();
        disk.create_file(path).unwrap().write_at(0, bytes).unwrap();
    }
    disk
}

/// Whether `damaged_files` differ from `files` outside the snapshot, and the storage finds that it may have lost a
/// vote or a checkpoint.
fn has_lost_synced_state(files: &Files, damaged_files: &Files) -> bool {
    let disk = std::sync::Arc::new(create_disk(damaged_files));
    let storage = kumo_store::Storage::open(disk, crate::network::STORAGE_CONFIG).unwrap();
    storage.recovery_report().has_lost_state()
        && (files.iter())
            .any(|file| !file.0.starts_with("snapshot/") && !damaged_files.contains(file))
}

/// The first byte selects a node. Its files are damaged, and it must start and converge, both with two
/// confirmers and with three.
pub fn check_storage(mut input: &[u8]) {
    let (disks, node) = select_disks(take_byte(&mut input));
    for (confirmer_count, files) in [
        (DEFAULT_CONFIRMER_COUNT, disks),
        (NODE_COUNT, &*CONFIRMER_DISKS),
    ] {
        let mut disks = files.each_ref().map(create_disk);
        let damaged_files = edit_files(&files[node], input);
        disks[node] = create_disk(&damaged_files);
        let mut network = Network::new(confirmer_count, disks, 100);
        (0..NODE_COUNT).for_each(|node| network.start_node(node).unwrap());
        // A confirmer recovers without an operator only if the others are a majority.
        if confirmer_count == 2
            && node != DEVICE
            && has_lost_synced_state(&files[node], &damaged_files)
        {
            network.trust_disks_on_request();
        }
        network.assert_converges();
    }
}

/// The first byte selects a node. Each step's opcode selects a file, and its payload is a frame index
/// and edits. The checksums stay valid, so that the decoders behind them get the wrong bytes. That is
/// beyond the fault model: opening and reading may fail, but must not panic.
pub fn check_storage_frames(mut input: &[u8]) {
    let (disks, node) = select_disks(take_byte(&mut input));
    let mut files = disks[node].clone();
    for (opcode, mut payload) in split_steps(input).take(MAX_EDIT_COUNT) {
        let index = usize::from(opcode) % files.len();
        files[index].1 = edit_frame(&files[index].1, take_byte(&mut payload).into(), payload);
    }
    let disk = std::sync::Arc::new(create_disk(&files));
    let snapshots = kumo_store::snapshot::SnapshotStore::new(disk.clone());
    if let Ok(Some(snapshot)) = snapshots.read_committed() {
        let _ = snapshots.read_chain_state(&snapshot.manifest);
        snapshot
            .manifest
            .iter_chunks()
            .for_each(|hash| drop(snapshots.read_chunk(hash)));
    }
    let Ok(mut storage) = kumo_store::Storage::open(disk, crate::network::STORAGE_CONFIG) else {
        return;
    };
    let history = storage.history();
    for index in 0..history.checkpoint_count().min(64) {
        let _ = (
            history.read_record(index),
            history.read_chain_state(index),
            history.find_checkpoint_index(index),
        );
    }
    let _ = (storage.maintain(), storage.sync_now());
}

#[test]
fn aged_disks_have_compacted_history_and_log_archives() {
    let paths = Vec::from_iter(AGED_DISKS[0].iter().map(|(path, _)| path));
    for fragment in [".compacted", "retired-logs/"] {
        assert!(
            paths.iter().any(|path| path.contains(fragment)),
            "{paths:?}"
        );
    }
    let network = Network::resume_aged();
    let chain = network.nodes[&DEVICE].replica.storage().chain().unwrap();
    let periods = chain.get_periods_at(chain.checkpoint_count());
    assert!(periods.index() >= 2, "no entry can be outdated");
    assert!(chain.logs_known_from() > 0, "the device knows every log");
}

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// A damaged store opens empty, or gives an error or the right row for every read.
pub fn check_view_store(input: &[u8]) {
    static SAMPLE: LazyLock<(Files, Rows)> = LazyLock::new(create_view_store);
    let (files, rows) = &*SAMPLE;
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("tables")).unwrap();
    for (name, bytes) in edit_files(files, input) {
        std::fs::write(directory.path().join(name), bytes).unwrap();
    }
    let snapshot = DiskViewStore::open(directory.path()).unwrap().snapshot();
    let scanned = scan_rows(&*snapshot);
    if scanned.as_ref().is_ok_and(Rows::is_empty) {
        return;
    }
    assert!(scanned.is_err() || scanned.unwrap() == *rows);
    for (key, expected) in rows.iter().step_by(7) {
        assert!(
            snapshot
                .get(key)
                .ok()
                .is_none_or(|value| value.as_ref() == Some(expected))
        );
    }
}

fn scan_rows(snapshot: &dyn StoreSnapshot) -> Result<Rows, ViewStoreError> {
    let (mut cursor, mut rows) = (snapshot.range(&[], None), Rows::new());
    while let Some((key, value)) = cursor.next_row()? {
        rows.insert(key.to_vec(), value.to_vec());
    }
    Ok(rows)
}

fn create_view_store() -> (Files, Rows) {
    let directory = tempfile::tempdir().unwrap();
    let mut store = DiskViewStore::open_with_page_size(directory.path(), 256).unwrap();
    for stride in [1, 3, 11] {
        let mut ingestion = store.begin_ingestion(IngestionMode::Update).unwrap();
        for index in (0..500_u32).step_by(stride) {
            let value = (index % 5 != stride as u32).then_some([stride as u8; 9]);
            ingestion
                .write(&index.to_be_bytes(), value.as_ref().map(|value| &value[..]))
                .unwrap();
        }
        ingestion.commit().unwrap();
    }
    store.sync().unwrap();
    let mut files = Files::new();
    for prefix in ["", "tables/"] {
        for entry in std::fs::read_dir(directory.path().join(prefix)).unwrap() {
            let path = entry.unwrap().path();
            let name = path.file_name().unwrap().display();
            if path.is_file() {
                files.push((format!("{prefix}{name}"), std::fs::read(&path).unwrap()));
            }
        }
    }
    files.sort();
    (files, scan_rows(&*store.snapshot()).unwrap())
}
