//! The logs that a stream has mentioned, and the list of a batch's runs.

use hashbrown::HashMap;
use kumo_log::batch::MAX_BATCH_ENTRIES;
use kumo_log::codec::check_limit;
use kumo_log::pack::MAX_PACK_ENTRIES;
use kumo_log::{
    DatabaseId, DecodeError, Hash, LogHeader, LogId, PublicKey, Run, RunSignature, Signature,
    Slice, TermId, extend_chain,
};

use crate::model::{Alphabet, Contexts, Domain, Predictor};

/// A table with this many logs takes none from heads, and is cleared before the next batch.
const MAX_LOG_COUNT: usize = 16_384;

/// Set in the last byte of a signature whose term differs from the previous one. It is 0 in a valid signature.
const NEW_TERM_FLAG: u8 = 0x80;

/// The index of a log in the [`LogTable`].
pub type Slot = u32;

/// What the stream has said about one log.
#[derive(Default)]
pub struct LogState {
    pub id: LogId,
    header: Option<LogHeader>,
    /// The end of the last slice in a directory.
    slice_end: u64,
    /// The chain hash after the last run. A decoder sets it when it completes the run.
    end_hash: Hash,
    /// The length after the last coded entry, or in the last explicit head if that is greater.
    pub length: u64,
    pub checkpoint_count: u64,
    pub clock: super::schedule::Clock,
}

/// A slice without its entries.
pub struct SliceHeader {
    pub slot: Slot,
    pub start: u64,
    pub entry_count: usize,
}

/// What a run has besides its slice.
pub struct RunHeader {
    header: LogHeader,
    /// `None` if it is the end hash of the previous run of the log.
    previous_hash: Option<Hash>,
    signature: RunSignature,
}

pub struct LogTable {
    database: DatabaseId,
    logs: Vec<LogState>,
    slots: HashMap<LogId, Slot>,
    /// The term of the last signed run.
    term: Option<TermId>,
}

impl LogTable {
    pub fn new(database: DatabaseId) -> Self {
        Self {
            database,
            logs: Vec::new(),
            slots: HashMap::new(),
            term: None,
        }
    }

    pub fn find_slot(&self, id: &LogId) -> Option<Slot> {
        self.slots.get(id).copied()
    }

    pub fn get_log(&self, slot: Slot) -> &LogState {
        &self.logs[slot as usize]
    }

    pub fn get_log_mut(&mut self, slot: Slot) -> &mut LogState {
        &mut self.logs[slot as usize]
    }

    /// Codes the slot of the log `id`, or that it has none.
    pub fn code_slot<const D: usize, const S: usize>(
        &self,
        predictor: &mut Predictor,
        contexts: &Contexts<D, S>,
        id: &LogId,
    ) -> Result<Option<Slot>, DecodeError> {
        let symbol = self.find_slot(id).map_or(0, |slot| slot + 1);
        let symbol = predictor.code_symbol(Alphabet::Index, contexts, symbol);
        check_limit("log_number", symbol.into(), self.logs.len())?;
        Ok(symbol.checked_sub(1))
    }

    /// Adds the log `id` of a head, unless the table is full.
    pub fn add_referenced_log(&mut self, id: LogId) -> Option<Slot> {
        (self.logs.len() < MAX_LOG_COUNT).then(|| self.add_log(id))
    }

    fn add_log(&mut self, id: LogId) -> Slot {
        let slot = self.logs.len() as Slot;
        self.logs.push(LogState {
            id,
            ..LogState::default()
        });
        self.slots.insert(id, slot);
        slot
    }

    /// Codes the bounds of `slices`. `runs` is empty, or has the run of each slice.
    pub fn code_directory(
        &mut self,
        predictor: &mut Predictor,
        slices: &[Slice],
        runs: &[Run],
    ) -> Result<Vec<SliceHeader>, DecodeError> {
        if self.logs.len() >= MAX_LOG_COUNT {
            *self = Self::new(self.database);
        }
        let get_context = |index| [Domain::Directory.hash_member(0), index];
        let slice_count = predictor.code_count(get_context(2), slices.len() as u64);
        let (mut headers, mut total_count) = (Vec::<SliceHeader>::new(), 0);
        for index in 0..check_limit("slice_count", slice_count, MAX_PACK_ENTRIES)? {
            let (id, start, entry_count) = slices
                .get(index)
                .map(|slice| (slice.log, slice.start, slice.entries.len()))
                .unwrap_or_default();
            let previous_slot = headers.last().map(|header| header.slot);
            let slot = self.code_log(
                predictor,
                previous_slot,
                id,
                runs.get(index).map(|run| run.header),
            )?;
            let log = self.get_log_mut(slot);
            let start = match predictor.code_flag(
                get_context((log.slice_end == 0).into()),
                start == log.slice_end,
            ) {
                true => log.slice_end,
                false => predictor.code_count(get_context(3), start),
            };
            let entry_count = predictor.code_count(get_context(4), entry_count as u64);
            log.slice_end = start
                .checked_add(entry_count)
                .ok_or(DecodeError::Invalid("slice length"))?;
            let entry_count =
                check_limit("entry_count", entry_count, MAX_BATCH_ENTRIES - total_count)?;
            total_count += entry_count;
            predictor.coder.check_input()?;
            headers.push(SliceHeader {
                slot,
                start,
                entry_count,
            });
        }
        Ok(headers)
    }

    /// Codes the log `id`. A new one is coded as its `header` if it follows from that.
    fn code_log(
        &mut self,
        predictor: &mut Predictor,
        previous_slot: Option<Slot>,
        id: LogId,
        header: Option<LogHeader>,
    ) -> Result<Slot, DecodeError> {
        let class = Domain::Directory.hash_member(1);
        let contexts = Contexts::new(
            class,
            [0],
            [previous_slot.map_or(1, |slot| u64::from(slot) + 2)],
        );
        if let Some(slot) = self.code_slot(predictor, &contexts, &id)? {
            return Ok(slot);
        }
        if !predictor.code_flag(
            [class],
            header.is_some_and(|header| header.log_id(&self.database) == id),
        ) {
            return Ok(self.add_log(LogId(predictor.coder.code_array(id.0))));
        }
        let header = code_log_header(predictor, header);
        let slot = self.add_log(header.log_id(&self.database));
        self.get_log_mut(slot).header = Some(header);
        Ok(slot)
    }

    /// Codes what makes `slice` a `run`. A signature of zeros takes one flag.
    pub fn code_run_header(
        &mut self,
        predictor: &mut Predictor,
        slice: &SliceHeader,
        run: Option<&Run>,
    ) -> Result<RunHeader, DecodeError> {
        if slice.entry_count == 0 {
            return Err(DecodeError::Invalid("run length"));
        }
        let get_context = |index| [Domain::Directory.hash_member(2), index];
        let log = &mut self.logs[slice.slot as usize];
        let header = run.map(|run| run.header);
        let known_header = log
            .header
            .filter(|_| predictor.code_flag(get_context(0), log.header == header));
        let header = known_header.unwrap_or_else(|| code_log_header(predictor, header));
        log.header = Some(header);
        let hash = run.map(|run| run.previous_hash).unwrap_or_default();
        let mut previous_hash = (slice.start == 0).then(|| header.initial_hash(&self.database));
        if !predictor.code_flag(
            get_context(1),
            hash == previous_hash.unwrap_or(log.end_hash),
        ) {
            previous_hash = Some(Hash(predictor.coder.code_array(hash.0)));
        }
        if let Some(run) = run {
            log.end_hash = run.end_hash;
        }
        let signature =
            self.code_signature(predictor, run.map(|run| run.signature).unwrap_or_default());
        predictor.coder.check_input()?;
        Ok(RunHeader {
            header,
            previous_hash,
            signature,
        })
    }

    fn code_signature(
        &mut self,
        predictor: &mut Predictor,
        signature: RunSignature,
    ) -> RunSignature {
        let get_context = |index| [Domain::Directory.hash_member(2), index];
        if !predictor.code_flag(get_context(2), signature != RunSignature::default()) {
            return RunSignature::default();
        }
        let mut bytes = signature.value.to_bytes();
        bytes[63] =
            bytes[63] & !NEW_TERM_FLAG | (u8::from(signature.term != self.term) * NEW_TERM_FLAG);
        bytes = predictor.coder.code_array(bytes);
        if bytes[63] & NEW_TERM_FLAG != 0 {
            bytes[63] &= !NEW_TERM_FLAG;
            let has_term = predictor.code_flag(get_context(3), signature.term.is_some());
            let TermId(bytes) = signature.term.unwrap_or_default();
            self.term = has_term.then(|| TermId(predictor.coder.code_array(bytes)));
        }
        RunSignature {
            value: Signature::from_bytes(bytes),
            term: self.term,
        }
    }

    /// Computes the chain hashes of a decoded run. It must be called in the order of the directory.
    pub fn complete_run(&mut self, slot: Slot, run: RunHeader, slice: Slice) -> Run {
        let log = self.get_log_mut(slot);
        let previous_hash = run.previous_hash.unwrap_or(log.end_hash);
        log.end_hash = extend_chain(previous_hash, &slice.entries);
        Run {
            header: run.header,
            previous_hash,
            end_hash: log.end_hash,
            signature: run.signature,
            slice,
        }
    }
}

fn code_log_header(predictor: &mut Predictor, header: Option<LogHeader>) -> LogHeader {
    let (writer, nonce) = header
        .map(|header| (header.writer.0, header.nonce))
        .unwrap_or_default();
    LogHeader {
        writer: PublicKey(predictor.coder.code_array(writer)),
        nonce: predictor.coder.code_array(nonce),
    }
}
