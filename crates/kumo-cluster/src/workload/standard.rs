//! The seeded standard workload.

mod camps;

use std::io;
use std::sync::Arc;

use anyhow::ensure;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::camps::CampLayout;
use super::catalog::{Catalog, LOT_COUNT, SITE_COUNT, Stream};
use super::device::DeviceOperations;
use super::field::{FieldOperations, count_products};
use super::rich::{Languages, RichOperations, enrich_catalog};
use super::{OperationLines, Scenario, Workload, is_relative_reversal};
use crate::names::{format_device_name, parse_device_index};

const TRUCK_DEVICE_COUNT: usize = 30;
const FLEET_DEVICE_COUNT: usize = 1_170;
const OPERATIONS_PER_DEVICE: usize = 8_000;
const ITEM_COUNT: usize = 2_000;
const MAX_SYNC_GROUP_SIZE: usize = 12;
/// How long the truck is away.
pub const OFFLINE_DAYS: u16 = 4;
const COUNT_PERCENT: u8 = 2;
const MAX_SHARD_COUNT: usize = 8;
const MAX_SCALE: f64 = 100.0;

/// The fraction of the truck's operations that compete for a scarce lot or a task.
const CONTESTED_FRACTION: f64 = 0.033;
/// The mean number of truck operations per contested key. At most one of them is applied.
const CONTENDERS_PER_KEY: f64 = 8.0;
/// The standard deviation of one operation's effect on a stock key, in units.
const QUANTITY_DEVIATION: f64 = 35.0;

type Lines = Box<dyn Iterator<Item = String> + Send>;

/// The content of generated operations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DataKind {
    /// Short names, independent Zipf fields and ASCII notes.
    Standard,
    /// Long names, correlated fields, text in several scripts and JSON records.
    Rich,
    /// 300 items per site, lots that turn over, shipments of many lines and reversals. It needs rules 5.
    Field,
}

/// The size and content of a generated workload.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadArgs {
    /// The content of the generated operations.
    #[arg(long, value_enum, default_value = "standard")]
    pub data: DataKind,
    /// The age of the database at the merge. The truck is away for the last four days.
    #[arg(long, default_value_t = OFFLINE_DAYS, value_parser = clap::value_parser!(u16).range(4..))]
    pub age_days: u16,
    /// The share of operations that are counts. Unless it is 0, the opening stock is counted too.
    #[arg(long, default_value_t = COUNT_PERCENT, value_parser = clap::value_parser!(u8).range(..=50))]
    pub count_percent: u8,
    /// Seed of the generated workload.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Multiplies the defaults of --backlog, --items and the number of devices that stay online.
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// Number of devices, the truck's included [default: 1200 at scale 1].
    #[arg(long)]
    pub devices: Option<usize>,
    /// Number of trucks that return at once, each with its own uplink.
    #[arg(long, default_value_t = 1)]
    pub trucks: usize,
    /// Devices per truck [default: 30, or half of --devices if that leaves none online].
    #[arg(long)]
    pub truck_devices: Option<usize>,
    /// Operations that each truck device writes offline [default: 8000 at scale 1].
    #[arg(long)]
    pub backlog: Option<usize>,
    /// Operations that the truck misses [default: --backlog for each device that stays online].
    #[arg(long)]
    pub missed_operations: Option<usize>,
    /// Number of items. The view has 450 stock rows per item [default: 2000 at scale 1].
    #[arg(long)]
    pub items: Option<usize>,
}

impl Default for WorkloadArgs {
    fn default() -> WorkloadArgs {
        WorkloadArgs {
            data: DataKind::Standard,
            age_days: OFFLINE_DAYS,
            count_percent: COUNT_PERCENT,
            seed: 1,
            scale: 1.0,
            devices: None,
            trucks: 1,
            truck_devices: None,
            backlog: None,
            missed_operations: None,
            items: None,
        }
    }
}

impl WorkloadArgs {
    /// `operation_count` operations from `writer_count` devices, and no backlog.
    pub fn without_truck(
        seed: u64,
        writer_count: usize,
        operation_count: usize,
        item_count: usize,
    ) -> Self {
        // A workload always has a truck; it gets one device with no operations, outside the cluster.
        Self {
            seed,
            devices: Some(writer_count + 1),
            truck_devices: Some(1),
            backlog: Some(0),
            missed_operations: Some(operation_count),
            items: Some(item_count),
            ..Self::default()
        }
    }
}

/// A relief ledger with Zipf keys: 70% stock operations, 30% tasks and handoffs with random UUID
/// names, 10% with a note, and about 3% of the truck's operations rejected after the merge.
///
/// The truck's devices are those with the highest indexes. Equal arguments give equal streams.
#[derive(Clone)]
pub struct StandardWorkload {
    data: DataKind,
    seed: u64,
    device_count: usize,
    devices_per_truck: usize,
    fleet_device_count: usize,
    backlog_length: usize,
    missed_operation_count: usize,
    earlier_days: usize,
    catalog: Arc<Catalog>,
    /// For each shard, the catalog with only its items.
    shard_catalogs: Vec<Arc<Catalog>>,
    /// Set for rich data.
    languages: Option<Arc<Languages>>,
    /// Set if camps return instead of a truck.
    camps: Option<Arc<CampLayout>>,
}

impl StandardWorkload {
    /// Resolves the defaults of `args` and builds the catalog.
    pub fn new(args: &WorkloadArgs) -> anyhow::Result<StandardWorkload> {
        Self::with_site_count(args, SITE_COUNT)
    }

    fn with_site_count(args: &WorkloadArgs, site_count: usize) -> anyhow::Result<StandardWorkload> {
        let WorkloadArgs {
            seed,
            scale,
            trucks,
            ..
        } = *args;
        ensure!(
            scale > 0.0 && scale <= MAX_SCALE,
            "--scale is {scale}; expected a number above 0 and at most {MAX_SCALE}"
        );
        ensure!(trucks > 0, "--trucks is 0; expected at least 1");
        let apply_scale = |count: usize| ((count as f64 * scale).round() as usize).max(1);
        let devices_per_truck = args.truck_devices.unwrap_or(match args.devices {
            Some(count) if count <= trucks * TRUCK_DEVICE_COUNT => (count / 2 / trucks).max(1),
            _ => TRUCK_DEVICE_COUNT,
        });
        let offline_count = trucks * devices_per_truck;
        let default_count = TRUCK_DEVICE_COUNT.max(offline_count) + apply_scale(FLEET_DEVICE_COUNT);
        let device_count = args.devices.unwrap_or(default_count);
        ensure!(
            0 < offline_count && offline_count < device_count,
            "--devices is {device_count} with {offline_count} on trucks; expected at least one \
             device on a truck and one online"
        );
        let fleet_device_count = device_count - offline_count;
        let backlog_length = args.backlog.unwrap_or(apply_scale(OPERATIONS_PER_DEVICE));
        let item_count = args.items.unwrap_or(apply_scale(ITEM_COUNT));
        ensure!(item_count > 0, "--items is 0; expected at least 1");
        let contested_operations = (offline_count * backlog_length) as f64 * CONTESTED_FRACTION;
        let contested_count = (contested_operations / CONTENDERS_PER_KEY / 2.0) as usize + 1;
        let mut catalog = Catalog::new(
            seed,
            site_count,
            item_count,
            contested_count,
            args.count_percent,
        );
        let is_rich = args.data == DataKind::Rich;
        Ok(StandardWorkload {
            data: args.data,
            languages: is_rich.then(|| Arc::new(enrich_catalog(&mut catalog, seed))),
            earlier_days: args.age_days.saturating_sub(OFFLINE_DAYS).into(),
            seed,
            device_count,
            devices_per_truck,
            fleet_device_count,
            backlog_length,
            missed_operation_count: args
                .missed_operations
                .unwrap_or(fleet_device_count * backlog_length),
            catalog: Arc::new(catalog),
            shard_catalogs: Vec::new(),
            camps: None,
        })
    }

    /// Divides the items among [shards](Workload::get_shard) of the fleet. The fleet's distribution stays the same.
    pub fn with_shards(mut self) -> Self {
        let catalog = &self.catalog;
        let is_even = |&count: &usize| {
            self.fleet_device_count.is_multiple_of(count)
                && catalog.items.get_probability(0) * count as f64 <= 1.0
        };
        let shard_count = (1..=MAX_SHARD_COUNT).rfind(is_even).unwrap_or(1);
        let parts = catalog
            .items
            .split_evenly(catalog.item_names.len(), shard_count)
            .into_iter();
        self.shard_catalogs = parts
            .map(|items| {
                Arc::new(Catalog {
                    items,
                    ..Catalog::clone(catalog)
                })
            })
            .collect();
        self
    }

    /// Returns the number of devices, the truck's included.
    pub fn get_device_count(&self) -> usize {
        self.device_count
    }

    /// Returns an unbounded stream of uncontested operations, without reversals. Streams with different values of
    /// `stream_index` are independent of each other and of the devices' streams.
    pub fn generate_live(
        &self,
        stream_index: usize,
    ) -> impl Iterator<Item = String> + Send + use<> {
        self.generate_stream(Stream::Live(stream_index), 0.0)
            .filter(|line| !is_relative_reversal(line))
    }

    /// Returns the operations of the device with index `device_index`.
    pub fn generate_device(
        &self,
        device_index: usize,
    ) -> impl Iterator<Item = String> + Send + use<> {
        self.generate_device_stream(device_index)
            .skip(self.count_earlier_operations(device_index))
            .skip_while(|line| is_relative_reversal(line))
            .take(self.count_device_operations(device_index))
    }

    /// Returns an unbounded stream that starts with the earlier operations of the device with `device_index`.
    pub fn generate_device_stream(&self, device_index: usize) -> Lines {
        // The fleet as a whole tries each contested key about once.
        let key_count = 2 * self.catalog.scarce_lots.len();
        let fleet_fraction = key_count as f64 / self.missed_operation_count.max(1) as f64;
        let contested_fraction = if self.camps.is_some() {
            CONTESTED_FRACTION / camps::CONTEST_DIVISOR as f64
        } else if device_index < self.fleet_device_count {
            fleet_fraction.min(CONTESTED_FRACTION)
        } else {
            CONTESTED_FRACTION
        };
        self.generate_stream(Stream::Device(device_index), contested_fraction)
    }

    /// Returns the opening stock, then the scarce lots and the contested tasks.
    pub fn generate_setup(&self) -> impl Iterator<Item = String> + Send + use<> {
        let workload = self.clone();
        let mut generator = Stream::Setup.create_generator(self.seed);
        let (field_stock, stock_count) = match self.data {
            DataKind::Field => (
                self.create_field_stream(Stream::Setup, 0.0)
                    .list_opening_stock(),
                0,
            ),
            _ => (
                Vec::new(),
                self.catalog.site_names.len() * self.catalog.item_names.len() * LOT_COUNT,
            ),
        };
        let contested_count = self.catalog.scarce_lots.len();
        let lines = (0..stock_count + 2 * contested_count).map(move |index| {
            let catalog = &workload.catalog;
            let Some(index) = index.checked_sub(stock_count) else {
                return workload.format_initial_stock(index, generator.random_range(200..1_000));
            };
            if let Some(&scarce_lot) = catalog.scarce_lots.get(index) {
                let fields = catalog.format_scarce_fields(scarce_lot);
                return format!(r#"{{"type":"stock.receive",{fields}}}"#);
            }
            let task = catalog.contested_tasks[index - contested_count];
            format!("{{{}}}", catalog.format_task_creation(&mut generator, task))
        });
        field_stock.into_iter().chain(lines)
    }

    /// A busy key gets enough stock for three standard deviations of its random walk.
    fn format_initial_stock(&self, key_index: usize, base_quantity: u64) -> String {
        let catalog = &self.catalog;
        let item_count = catalog.item_names.len();
        let (site, lot) = (key_index / LOT_COUNT / item_count, key_index % LOT_COUNT);
        let item = key_index / LOT_COUNT % item_count;
        let site_probability = match self.languages {
            // A device's few sites are uniform draws, and may make any of their keys a busy one.
            Some(_) => catalog.sites.get_probability(0),
            None => catalog.sites.get_probability(site),
        };
        let probability = site_probability
            * catalog.items.get_probability(item)
            * catalog.lots.get_probability(lot);
        let offline_count = self.device_count - self.fleet_device_count;
        let operation_count = self.missed_operation_count + offline_count * self.backlog_length;
        let deviation = QUANTITY_DEVIATION * (probability * operation_count as f64).sqrt();
        let quantity = base_quantity + (3.0 * deviation) as u64;
        let lot = catalog.get_lot_name(item, lot);
        let (site, item) = (&catalog.site_names[site], &catalog.item_names[item]);
        let row = format!(r#""site":"{site}","item":"{item}","lot":"{lot}""#);
        catalog.format_opening_stock(&row, quantity)
    }

    /// A device's share of the products is its share of the operations. A live stream uses a fleet device's products.
    fn create_field_stream(&self, stream: Stream, contested_fraction: f64) -> FieldOperations {
        let devices = match stream {
            Stream::Device(index) => index..index + 1,
            Stream::Live(index) => {
                index % self.fleet_device_count..index % self.fleet_device_count + 1
            }
            _ => 0..self.device_count,
        };
        let product_count = count_products(&self.catalog);
        let sum_weights = |end| {
            (0..end)
                .map(|index| self.count_device_operations(index) as u64 + 1)
                .sum::<u64>()
        };
        let [start, end] = [devices.start, devices.end].map(|index| {
            (product_count as u64 * sum_weights(index) / sum_weights(self.device_count)) as usize
        });
        let start = start.min(product_count - 1);
        let operations = FieldOperations::new(
            self.catalog.clone(),
            stream.create_generator(self.seed),
            start..end.clamp(start + 1, product_count),
            self.count_device_operations(devices.start) / usize::from(OFFLINE_DAYS),
            contested_fraction,
        );
        match stream {
            Stream::Device(index) if index >= self.fleet_device_count || self.camps.is_some() => {
                operations.with_visits(self.earlier_days)
            }
            _ => operations,
        }
    }

    fn generate_stream(&self, stream: Stream, contested_fraction: f64) -> Lines {
        if self.data == DataKind::Field {
            return Box::new(self.create_field_stream(stream, contested_fraction));
        }
        let (shard_catalog, clerk_count) = match stream {
            Stream::Device(index) if index < self.fleet_device_count => (
                self.shard_catalogs.get(self.compute_shard(index)),
                self.count_device_operations(index) / OPERATIONS_PER_DEVICE,
            ),
            _ => (None, 1),
        };
        let (catalog, mut generator) = (
            shard_catalog.unwrap_or(&self.catalog).clone(),
            stream.create_generator(self.seed),
        );
        let home_site = match (stream, &self.camps) {
            (Stream::Device(index), Some(camps)) => Some(camps.get_home_site(index)),
            _ => None,
        };
        match self.languages.clone() {
            // A rich stream has few sites and items, so a device that does the work of several interleaves as many streams.
            Some(languages) if clerk_count > 1 => {
                let create_stream = |_| {
                    RichOperations::new(
                        catalog.clone(),
                        languages.clone(),
                        ChaCha8Rng::from_rng(&mut generator),
                        contested_fraction,
                    )
                    .with_home_site(home_site)
                };
                let mut streams = Vec::from_iter((0..clerk_count).map(create_stream));
                Box::new(
                    (0..clerk_count)
                        .cycle()
                        .map_while(move |index| streams[index].next()),
                )
            }
            Some(languages) => Box::new(
                RichOperations::new(catalog, languages, generator, contested_fraction)
                    .with_home_site(home_site),
            ),
            None => Box::new(DeviceOperations::new(
                home_site.map_or(catalog.clone(), |site| camps::prefer_site(&catalog, site)),
                generator,
                self.device_count,
                contested_fraction,
            )),
        }
    }

    fn compute_shard(&self, device_index: usize) -> usize {
        device_index % self.shard_catalogs.len().max(1)
    }

    fn count_earlier_operations(&self, device_index: usize) -> usize {
        let day_count = self.earlier_days * usize::from(device_index < self.fleet_device_count);
        self.count_device_operations(device_index) * day_count / usize::from(OFFLINE_DAYS)
    }

    fn count_device_operations(&self, device_index: usize) -> usize {
        let (missed_count, fleet_count) = (self.missed_operation_count, self.fleet_device_count);
        if let Some(camps) = &self.camps {
            camps.count_device_operations(device_index)
        } else if device_index < fleet_count {
            missed_count / fleet_count + usize::from(device_index < missed_count % fleet_count)
        } else if device_index < self.device_count {
            self.backlog_length
        } else {
            0
        }
    }
}

impl Workload for StandardWorkload {
    fn get_scenario(&self) -> Scenario {
        let mut generator = Stream::Scenario.create_generator(self.seed);
        let offline_devices: Vec<String> = (self.fleet_device_count..self.device_count)
            .map(format_device_name)
            .collect();
        let mut offline_sync_groups = Vec::new();
        for mut remaining in offline_devices.chunks(self.devices_per_truck) {
            while !remaining.is_empty() {
                let size = generator.random_range(1..=MAX_SYNC_GROUP_SIZE.min(remaining.len()));
                offline_sync_groups.push(remaining[..size].to_vec());
                remaining = &remaining[size..];
            }
        }
        Scenario {
            offline_devices,
            offline_sync_groups,
        }
    }

    fn list_writers(&self) -> Vec<String> {
        let has_operations = |&index: &usize| self.count_device_operations(index) > 0;
        (0..self.device_count)
            .filter(has_operations)
            .map(format_device_name)
            .collect()
    }

    fn open_setup(&self) -> io::Result<OperationLines> {
        Ok(Box::new(self.generate_setup().map(Ok)))
    }

    fn open_earlier(&self, name: &str) -> io::Result<OperationLines> {
        let device_index = parse_device_index(name).unwrap_or(self.device_count);
        let lines = self.generate_device_stream(device_index);
        Ok(Box::new(
            lines
                .take(self.count_earlier_operations(device_index))
                .map(Ok),
        ))
    }

    fn open_device(&self, name: &str) -> io::Result<OperationLines> {
        let device_index = parse_device_index(name).unwrap_or(self.device_count);
        Ok(Box::new(self.generate_device(device_index).map(Ok)))
    }

    fn get_shard(&self, name: &str) -> usize {
        self.compute_shard(parse_device_index(name).unwrap_or(0))
    }

    fn count_operations(&self, name: &str) -> io::Result<[usize; 2]> {
        let device_index = parse_device_index(name).unwrap_or(self.device_count);
        Ok([
            self.count_earlier_operations(device_index),
            self.count_device_operations(device_index),
        ])
    }
}

#[cfg(test)]
mod tests;
