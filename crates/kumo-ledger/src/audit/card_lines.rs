//! Describes a posting as a line of its card.

use kumo_log::EntryId;
use kumo_view::ViewReader;

use super::card_page::{CardLine, LineOrigin, format_status, format_time};
use super::get_writer_name;
use crate::postings::{CARRIED_BALANCE_TAG, Header, Posting, Source};
use crate::query::convert_text;

/// A corrected movement is shown as its clerk recorded it, and a reversal or an amendment as its own entry.
pub(super) fn build_line(
    reader: &ViewReader,
    source: &Source,
    header: &Header,
    posting: &Posting<'_>,
) -> CardLine {
    if posting.type_tag == CARRIED_BALANCE_TAG {
        return build_carried_line(header.position, header.compute_time_ms(0));
    }
    let id = EntryId {
        log: source.log,
        index: header.entry_index,
    };
    let own_decision = posting
        .decision
        .filter(|decision| !decision.is_correction());
    let conflict = posting
        .decision
        .and_then(|decision| Some((decision.target_id, decision.conflict_writer?)));
    let (type_tag, time_offset) = own_decision
        .map_or((posting.type_tag, posting.time_offset), |decision| {
            (decision.type_tag, 0)
        });
    CardLine {
        position: header.position,
        origin: LineOrigin {
            id: conflict.map_or(id, |(id, _)| id).to_string(),
            time: format_time(header.compute_time_ms(time_offset)),
            writer: conflict.map_or_else(
                || get_writer_name(reader, &source.writer),
                |(_, writer)| writer.to_owned(),
            ),
        },
        status: format_status(header.position < reader.confirmed_length()),
        operation_type: crate::json::find_type(type_tag)
            .map_or("malformed", |found| found.name)
            .to_owned(),
        other_site: posting.other_site.map(convert_text),
        operator: posting.operator.map(convert_text),
        note: posting.note.map(convert_text),
        counted: posting.counted,
        reason: posting.reason.map(convert_text),
        shipment: posting.shipment.map(convert_text),
        corrected_by: conflict.map(|_| id.to_string()),
        reverses: (own_decision.filter(|decision| decision.is_void()))
            .map(|decision| decision.target_id.to_string()),
        amends: (own_decision.filter(|decision| decision.is_amendment()))
            .map(|decision| decision.target_id.to_string()),
        ..CardLine::default()
    }
}

/// Describes the sum of the lines up to `position` and `time_ms`.
pub(super) fn build_carried_line(position: u64, time_ms: i64) -> CardLine {
    CardLine {
        position,
        origin: LineOrigin {
            time: format_time(time_ms),
            ..LineOrigin::default()
        },
        status: format_status(true),
        operation_type: "stock.carried_forward".into(),
        ..CardLine::default()
    }
}
