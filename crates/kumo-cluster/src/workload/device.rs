//! The operation stream of one device in the standard workload.

use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::catalog::{Catalog, Uuid};
use crate::names::format_device_name;

/// An unbounded stream of operations. Apart from the contested ones, they are valid in almost any
/// interleaving with other streams: tasks and handoffs are the device's own, and stock has no drift.
pub(super) struct DeviceOperations {
    catalog: Arc<Catalog>,
    generator: ChaCha8Rng,
    device_count: usize,
    contested_probability: f64,
    open_tasks: Vec<Uuid>,
    claimed_tasks: Vec<Uuid>,
    open_handoffs: Vec<Uuid>,
}

impl DeviceOperations {
    pub(super) fn new(
        catalog: Arc<Catalog>,
        generator: ChaCha8Rng,
        device_count: usize,
        contested_probability: f64,
    ) -> DeviceOperations {
        DeviceOperations {
            catalog,
            generator,
            device_count,
            contested_probability,
            open_tasks: Vec::new(),
            claimed_tasks: Vec::new(),
            open_handoffs: Vec::new(),
        }
    }

    /// Returns the JSON members of the next operation.
    fn generate_fields(&mut self) -> String {
        if self.generator.random_bool(self.contested_probability) {
            return self.catalog.sample_contested_fields(&mut self.generator);
        }
        match self.generator.random_range(0..100) {
            0..25 => self.generate_single_site("stock.receive", 6),
            25..55 => self.generate_single_site("stock.issue", 5),
            55..70 => format!(r#""type":"stock.move",{}"#, self.generate_transfer()),
            70..78 => self.generate_task_creation(),
            78..86 => self.generate_claim(),
            86..93 => self.generate_task_end(None),
            93 => {
                let recipient = self.generator.random_range(0..self.device_count);
                self.generate_task_end(Some(recipient))
            }
            94..97 => self.generate_offer(),
            _ => self.generate_acceptance(),
        }
    }

    /// The quantity is scaled by `fifths / 5`, rounded at random, so that 25 receipts balance 30 issues.
    fn generate_single_site(&mut self, kind: &str, fifths: usize) -> String {
        let (catalog, generator) = (&self.catalog, &mut self.generator);
        let (site, item) = (
            catalog.sample_site(generator),
            catalog.sample_item(generator),
        );
        let lot = catalog.sample_lot(generator);
        let quantity =
            (catalog.sample_quantity(generator) * fifths + generator.random_range(0..5)) / 5;
        let row = format!(r#""site":"{site}","item":"{item}","lot":"{lot}""#);
        (catalog.sample_count(generator, &row, 55))
            .unwrap_or_else(|| format!(r#""type":"{kind}",{row},"quantity":{quantity}"#))
    }

    fn generate_transfer(&mut self) -> String {
        let (catalog, generator) = (&self.catalog, &mut self.generator);
        // Both sites are drawn again on a collision, so that every site's inflow equals its outflow.
        let (from, to) = loop {
            let (from, to) = (
                catalog.sample_site(generator),
                catalog.sample_site(generator),
            );
            if from != to {
                break (from, to);
            }
        };
        let (item, lot) = (
            catalog.sample_item(generator),
            catalog.sample_lot(generator),
        );
        let quantity = catalog.sample_quantity(generator);
        format!(
            r#""from":"{from}","to":"{to}","item":"{item}","lot":"{lot}","quantity":{quantity}"#
        )
    }

    fn generate_task_creation(&mut self) -> String {
        let task = Uuid::generate(&mut self.generator);
        self.open_tasks.push(task);
        self.catalog.format_task_creation(&mut self.generator, task)
    }

    fn generate_claim(&mut self) -> String {
        let Some(task) = remove_random(&mut self.open_tasks, &mut self.generator) else {
            return self.generate_task_creation();
        };
        self.claimed_tasks.push(task);
        format!(r#""type":"task.claim","task":"{task}""#)
    }

    /// Hands a claimed task to the device with index `recipient`, or completes it.
    fn generate_task_end(&mut self, recipient: Option<usize>) -> String {
        let Some(task) = remove_random(&mut self.claimed_tasks, &mut self.generator) else {
            return self.generate_claim();
        };
        match recipient.map(format_device_name) {
            Some(name) => format!(r#""type":"task.handoff","task":"{task}","to":"{name}""#),
            None => format!(r#""type":"task.complete","task":"{task}""#),
        }
    }

    fn generate_offer(&mut self) -> String {
        let handoff = Uuid::generate(&mut self.generator);
        self.open_handoffs.push(handoff);
        format!(
            r#""type":"handoff.offer","handoff":"{handoff}",{}"#,
            self.generate_transfer()
        )
    }

    fn generate_acceptance(&mut self) -> String {
        match remove_random(&mut self.open_handoffs, &mut self.generator) {
            Some(handoff) => format!(r#""type":"handoff.accept","handoff":"{handoff}""#),
            None => self.generate_offer(),
        }
    }
}

impl Iterator for DeviceOperations {
    type Item = String;

    fn next(&mut self) -> Option<String> {
        let fields = self.generate_fields();
        Some(self.catalog.finish_operation(&mut self.generator, &fields))
    }
}

pub(super) fn remove_random<T>(names: &mut Vec<T>, generator: &mut ChaCha8Rng) -> Option<T> {
    (!names.is_empty()).then(|| names.swap_remove(generator.random_range(0..names.len())))
}
