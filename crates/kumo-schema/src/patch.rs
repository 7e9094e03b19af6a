//! JSON merge patches (RFC 7396) of compact values. Libraries patch a `serde_json::Value`, which rounds numbers and
//! reorders members.

use std::collections::BTreeMap;

use crate::value::split_tokens;

/// Returns `target` after `patch`. Both are [valid](crate::value::is_valid_value), and a missing target equals `null`.
///
/// Members keep their order, and new ones follow in the order of the patch.
pub fn apply_merge_patch(target: Option<&[u8]>, patch: &[u8]) -> Vec<u8> {
    let [mut target, patch] = [target.unwrap_or(b"null"), patch]
        .map(|json| Node::parse(&mut str::from_utf8(json).unwrap_or_default()));
    target.merge_patch(patch);
    let mut output = Vec::new();
    target.write_json(&mut output);
    output
}

enum Node<'a> {
    /// Any value but an object.
    Text(&'a str),
    Object(Object<'a>),
}

#[derive(Default)]
struct Object<'a> {
    /// The quoted name and the value of each member. A removed one has no value.
    members: Vec<(&'a str, Option<Node<'a>>)>,
    indexes: BTreeMap<&'a str, usize>,
}

impl<'a> Object<'a> {
    /// Returns the value of the member `name`, which it appends if that is new.
    fn find_member(&mut self, name: &'a str) -> &mut Option<Node<'a>> {
        let index = *self.indexes.entry(name).or_insert_with(|| {
            self.members.push((name, None));
            self.members.len() - 1
        });
        &mut self.members[index].1
    }
}

/// Removes the next token of `json`, which is empty at its end.
fn take_token<'a>(json: &mut &'a str) -> &'a str {
    let token = split_tokens(json).next().unwrap_or_default();
    *json = &json[token.len()..];
    token
}

impl<'a> Node<'a> {
    /// Removes the next value of `json`. Of members with one name, it keeps the last value.
    fn parse(json: &mut &'a str) -> Self {
        let start = *json;
        if start.starts_with('{') {
            let mut object = Object::default();
            loop {
                match take_token(json) {
                    "}" | "" => return Self::Object(object),
                    "{" | "," => {}
                    name => {
                        take_token(json);
                        *object.find_member(name) = Some(Self::parse(json));
                    }
                }
            }
        }
        let mut depth = 0;
        loop {
            match take_token(json) {
                "[" => depth += 1,
                "]" => depth -= 1,
                _ => {}
            }
            if depth <= 0 || json.is_empty() {
                return Self::Text(&start[..start.len() - json.len()]);
            }
        }
    }

    fn merge_patch(&mut self, patch: Self) {
        let Self::Object(patch) = patch else {
            return *self = patch;
        };
        let mut object = match std::mem::replace(self, Self::Text("null")) {
            Self::Object(object) => object,
            Self::Text(_) => Object::default(),
        };
        for (name, value) in patch.members {
            let member = object.find_member(name);
            match value {
                None | Some(Self::Text("null")) => *member = None,
                Some(value) => member.get_or_insert(Self::Text("null")).merge_patch(value),
            }
        }
        *self = Self::Object(object);
    }

    fn write_json(&self, output: &mut Vec<u8>) {
        let object = match self {
            Self::Text(text) => return output.extend_from_slice(text.as_bytes()),
            Self::Object(object) => object,
        };
        output.push(b'{');
        let members =
            (object.members.iter()).filter_map(|(name, value)| Some((name, value.as_ref()?)));
        for (index, (name, value)) in members.enumerate() {
            output.extend((index > 0).then_some(b','));
            output.extend_from_slice(name.as_bytes());
            output.push(b':');
            value.write_json(output);
        }
        output.push(b'}');
    }
}

#[cfg(test)]
mod tests {
    use super::apply_merge_patch;

    #[test]
    fn a_patch_changes_only_the_members_that_it_names() {
        for [target, patch, expected] in [
            [
                r#"{"z":1.50,"a":2}"#,
                r#"{"a":3,"m":1e400}"#,
                r#"{"z":1.50,"a":3,"m":1e400}"#,
            ],
            [
                r#"{"a":{"b":1,"c":null}}"#,
                r#"{"a":{"b":null}}"#,
                r#"{"a":{"c":null}}"#,
            ],
            [
                r#"{"a":[1,[{"b":"]"}]],"c":1}"#,
                r#"{"c":[null]}"#,
                r#"{"a":[1,[{"b":"]"}]],"c":[null]}"#,
            ],
            [
                r#"{"a":[1,2]}"#,
                r#"{"a":{"b":{"c":null}}}"#,
                r#"{"a":{"b":{}}}"#,
            ],
            [
                r#"{"}":"{","\"":",","":0}"#,
                r#"{"\"":null}"#,
                r#"{"}":"{","":0}"#,
            ],
            [
                r#"{"a":1,"b":2,"a":3}"#,
                r#"{"b":null,"b":4}"#,
                r#"{"a":3,"b":4}"#,
            ],
            ["7", r#"{"a":null}"#, "{}"],
            [r#"{"a":1}"#, "{}", r#"{"a":1}"#],
            [r#"{"a":1}"#, "[1]", "[1]"],
            [r#"{"a":1}"#, "null", "null"],
        ] {
            let actual = apply_merge_patch(Some(target.as_bytes()), patch.as_bytes());
            assert_eq!(String::from_utf8(actual).unwrap(), expected);
        }
        assert_eq!(
            apply_merge_patch(None, br#"{"a":1,"b":null}"#),
            br#"{"a":1}"#
        );
    }
}
