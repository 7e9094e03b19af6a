//! Applies the ledger's rule for names to operations, filters and members.

use std::collections::HashMap;
use std::sync::OnceLock;

use kumo_chain::Membership;
use kumo_ledger::names::{NameError, clean_name, clean_operation, has_unclean_name};
use kumo_ledger::query::{Page, PageRequest};
use kumo_log::PublicKey;
use kumo_node::{Node, RequestError};
use kumo_view::ViewKind;
use unicode_normalization::UnicodeNormalization;

use super::error::{ApiError, ApiResult};

/// Cleans the names of `operation` that the latest view does not store as they are.
pub fn resolve_operation_names(node: &Node, operation: &mut Vec<u8>) -> ApiResult<()> {
    if has_unclean_name(operation) {
        let reader = (node.read_stored_view(ViewKind::Latest)).ok_or(RequestError::CatchingUp)?;
        let is_member = |name: &str| reader.chain().membership().find_member(name).is_some();
        *operation =
            clean_operation(operation, &reader, &is_member).map_err(|error| match error {
                NameError::View(error) => error.into(),
                NameError::Blank(_) => ApiError::bad_request(error),
            })?;
    }
    Ok(())
}

/// Returns the name of the present or removed member that has this spelling, or else the clean name for a new one.
pub fn resolve_member_name(node: &Node, name: &str) -> String {
    MemberNames::new(node).resolve_name(name)
}

/// Resolves many names with one pass over the members.
pub struct MemberNames {
    membership: Membership,
    /// Each stored name by its normal form, since the library enrols a name in any form. A present member's prevails.
    stored_names: OnceLock<HashMap<String, String>>,
}

impl MemberNames {
    pub fn new(node: &Node) -> Self {
        let reader = node.read_stored_view(ViewKind::Latest);
        Self {
            membership: reader
                .map(|reader| reader.chain().membership().clone())
                .unwrap_or_default(),
            stored_names: OnceLock::new(),
        }
    }

    /// Like [`resolve_member_name`].
    pub fn resolve_name(&self, name: &str) -> String {
        let name: String = name.nfc().collect();
        if self.membership.find_member(&name).is_some() {
            return name;
        }
        let stored_names = self.stored_names.get_or_init(|| {
            let mut names = HashMap::new();
            for member in self
                .membership
                .members()
                .chain(self.membership.all_members())
            {
                names
                    .entry(member.name.nfc().collect())
                    .or_insert_with(|| member.name.clone());
            }
            names
        });
        (stored_names.get(&name).cloned()).unwrap_or_else(|| clean_name(&name).into_owned())
    }
}

/// Refuses a new account or member whose removal no client could request, because a URL drops such a path segment.
pub fn check_removable_name(name: &str) -> ApiResult<()> {
    match name {
        "." | ".." => Err(ApiError::bad_request(format!(
            "the name {name:?} cannot be part of a URL; choose another"
        ))),
        _ => Ok(()),
    }
}

/// Returns the stored name of the present or removed member with `key`, if `name` is a spelling of it.
pub fn find_stored_name(node: &Node, key: &PublicKey, name: &str) -> Option<String> {
    let reader = node.read_stored_view(ViewKind::Latest)?;
    let stored = &reader.chain().membership().get_member(key)?.name;
    (clean_name(stored) == clean_name(&name.nfc().collect::<String>())).then(|| stored.clone())
}

/// Returns the page of `list` for the `filters` as they are spelled, or for their clean names if that whole list is
/// empty. An empty filter, as a form sends it, is no filter.
pub fn filter_by_names<const N: usize, T, E>(
    filters: [&Option<String>; N],
    request: PageRequest<'_>,
    list: impl Fn([Option<&str>; N], PageRequest<'_>) -> Result<Page<T>, E>,
) -> Result<Page<T>, E> {
    let spelled = filters.map(|filter| filter.as_deref().filter(|text| !text.is_empty()));
    let cleaned = spelled.map(|filter| filter.map(clean_name));
    let cleaned = cleaned.each_ref().map(Option::as_deref);
    if cleaned == spelled {
        return list(spelled, request);
    }
    // Every page must select the same spelling, whatever its cursor.
    let mut cursor = None;
    loop {
        let first_request = PageRequest {
            after: cursor.as_deref(),
            limit: 1,
        };
        match list(spelled, first_request)? {
            page if !page.items.is_empty() => return list(spelled, request),
            Page { next: None, .. } => return list(cleaned, request),
            Page { next, .. } => cursor = next,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists `rows` of one name. Like a scan with a budget, each page examines one row.
    fn collect_indexes(rows: &[&str], filter: &str) -> Vec<usize> {
        let (mut indexes, mut cursor) = (Vec::new(), None::<String>);
        loop {
            let request = PageRequest {
                after: cursor.as_deref(),
                limit: 10,
            };
            let page = filter_by_names([&Some(filter.to_owned())], request, |[name], request| {
                let index = request.after.map_or(0, |cursor| cursor.parse().unwrap());
                Ok::<_, ()>(Page {
                    items: Vec::from_iter((name == Some(rows[index])).then_some(index)),
                    next: (index + 1 < rows.len()).then(|| (index + 1).to_string()),
                })
            });
            let Page { items, next } = page.unwrap();
            indexes.extend(items);
            cursor = next;
            if cursor.is_none() {
                return indexes;
            }
        }
    }

    #[test]
    fn all_pages_select_one_spelling() {
        assert_eq!(collect_indexes(&["a", "a ", "a", "a "], "a "), [1, 3]);
        assert_eq!(collect_indexes(&["a", "b", "a"], "a "), [0, 2]);
    }
}
