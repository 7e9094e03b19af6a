//! Codes text and JSON token by token.

use kumo_log::DecodeError;
use xxhash_rust::xxh3::xxh3_64;

use super::tokenizer::{TokenKind, read_token};
use super::{Alphabet, Contexts, Domain, Model, NO_CONTEXT, Origin, hash_parts};

const SCOPE_INDEX_BITS: u32 = 12;
const UNKNOWN_SCRIPT: u64 = 0;
const LATIN_SCRIPT: u64 = 1;

/// A direct-mapped cache of scopes and the scripts that they last used.
pub struct ScopeScripts(Vec<[u64; 2]>);

impl Default for ScopeScripts {
    fn default() -> Self {
        Self(vec![[0; 2]; 1 << SCOPE_INDEX_BITS])
    }
}

/// What precedes a token. Tokens are represented by their hashes.
struct TextState {
    scope: u64,
    column: u64,
    /// The last separator with the name of a JSON member, or else `column`.
    member: u64,
    /// The number of tokens since `member`.
    token_count: u64,
    previous_kind: TokenKind,
    /// The most recent first.
    previous_tokens: [u64; 4],
    /// The last word since `member`, or else `member`.
    previous_word: u64,
    /// The contexts of the last two and the last four tokens. Each is used only if the shorter one has
    /// occurred before, which keeps contexts that occur once out of the table.
    pair: u64,
    phrase: u64,
    /// Whether the last token is a character of a script without spaces.
    is_after_character: bool,
    /// The script of `previous_word`, or else `scope_script`.
    word_script: u64,
    /// The last script of the scope. Latin replaces no other, since every language uses it for codes.
    scope_script: u64,
}

impl TextState {
    fn new(Origin { column, scope, .. }: Origin<'_>, script: u64) -> Self {
        Self {
            scope,
            column,
            member: column,
            token_count: 0,
            previous_kind: TokenKind::End,
            previous_tokens: [column; _],
            previous_word: column,
            pair: NO_CONTEXT,
            phrase: NO_CONTEXT,
            is_after_character: false,
            word_script: script,
            scope_script: script,
        }
    }

    fn get_position(&self) -> u64 {
        hash_parts([
            self.member,
            self.token_count.min(24),
            self.previous_kind as u64,
        ])
    }

    fn build_contexts(&self, column: u64, kind: TokenKind) -> Contexts<1, 3> {
        let is_json = self.member != self.column;
        // Notes and titles share their word frequencies, while each member of a record has its own.
        let topic = hash_parts([if is_json { self.member } else { 0 }, self.word_script]);
        let (mut longest, mut pair, mut previous) =
            (self.phrase, self.pair, self.previous_tokens[0]);
        if self.token_count == 0 {
            pair = NO_CONTEXT;
            longest = if is_json && self.scope != NO_CONTEXT {
                hash_parts([self.scope, self.member])
            } else {
                NO_CONTEXT
            };
        }
        let base = match kind {
            TokenKind::Word => {
                previous = self.previous_word;
                topic
            }
            TokenKind::Number if is_json => self.get_position(),
            TokenKind::Number => self.member,
            _ if is_json && self.previous_kind.is_alphanumeric() => {
                longest = self.get_position();
                topic
            }
            _ => hash_parts([topic, self.is_after_character.into()]),
        };
        let class = hash_parts([
            column,
            self.token_count.min(1),
            self.member % 61,
            self.is_after_character.into(),
        ]);
        Contexts::with_column(column, class, [base], [longest, pair, previous])
    }

    /// `matches` tells whether `token` had occurred after the last two tokens, and after the last one.
    fn push_token(&mut self, kind: TokenKind, token: &[u8], matches: [bool; 2]) {
        let (hash, [first, second, third, _]) = (xxh3_64(token), self.previous_tokens);
        let is_character = kind == TokenKind::Separator && !token.is_ascii();
        let is_word_end = self.is_after_character && !is_character;
        self.previous_tokens = [hash, first, second, third];
        self.pair =
            if matches[1] || is_character || (self.token_count == 0 && kind == TokenKind::Word) {
                hash_parts([hash, first])
            } else {
                NO_CONTEXT
            };
        self.phrase = if matches[0] {
            hash_parts([
                hash,
                first,
                second,
                if is_character || is_word_end {
                    third
                } else {
                    0
                },
            ])
        } else {
            NO_CONTEXT
        };
        if is_word_end {
            self.previous_tokens = [hash; _];
        }
        (self.previous_kind, self.is_after_character) = (kind, is_character);
        self.token_count += 1;
        if kind == TokenKind::Word || is_character {
            (self.previous_word, self.word_script) =
                (hash, detect_script(token).unwrap_or(self.word_script));
            if self.word_script != LATIN_SCRIPT || self.scope_script == UNKNOWN_SCRIPT {
                self.scope_script = self.word_script;
            }
        } else if token.windows(2).any(|pair| pair == b"\":") {
            (self.member, self.previous_word, self.token_count) = (hash, hash, 0);
            self.word_script = self.scope_script;
        }
    }
}

/// Identifies the Unicode block of the first character of `word`, unless that is punctuation or a symbol.
fn detect_script(word: &[u8]) -> Option<u64> {
    Some(match *word {
        [] | [0xe2 | 0xef..=0xff, ..] | [0xe3, 0x80, ..] => return None,
        [..0xce, ..] | [0xe1, 0xb8..=0xbb, ..] => LATIN_SCRIPT,
        [first @ (0xe0 | 0xe1), second, ..] => u64::from(first) << 8 | u64::from(second >> 1),
        [0xe3..=0xe9, ..] => 0xe3,
        [0xea..=0xed, ..] => 0xea,
        [first, ..] => u64::from(first >> 2),
    })
}

impl Model {
    pub(super) fn code_text(
        &mut self,
        origin: Origin<'_>,
        mut text: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let scope = origin.scope;
        let script_index = (hash_parts([scope]) >> (64 - SCOPE_INDEX_BITS)) as usize;
        let script = match self.scripts.0[script_index] {
            [cached_scope, script] if cached_scope == scope && scope != NO_CONTEXT => script,
            _ => UNKNOWN_SCRIPT,
        };
        let mut state = TextState::new(origin, script);
        loop {
            let (kind, token) = read_token(&mut text);
            let kind = self.code_token_kind(&state, kind);
            if kind == TokenKind::End {
                self.scripts.0[script_index] = [scope, state.scope_script];
                return Ok(());
            }
            if kind.is_alphanumeric() && state.previous_kind.is_alphanumeric() {
                self.reserve_output(1)?;
                output.push(b' ');
            }
            let start = output.len();
            let matches = self.code_token(&state, kind, token, output)?;
            if output.len() == start {
                return Err(DecodeError::Invalid("empty token"));
            }
            state.push_token(kind, &output[start..], matches);
        }
    }

    fn code_token_kind(&mut self, state: &TextState, kind: TokenKind) -> TokenKind {
        let class = Domain::TokenKind.hash_member(state.previous_kind as u64);
        let contexts = Contexts::new(
            class,
            [state.get_position(), state.previous_tokens[0]],
            [state.pair],
        );
        TokenKind::ALL[self
            .predictor
            .code_symbol(Alphabet::Bits(2), &contexts, kind as u32) as usize]
    }

    /// Codes the id of `token` plus 1, or 0 and a literal. Returns the `matches` of [`TextState::push_token`].
    fn code_token(
        &mut self,
        state: &TextState,
        kind: TokenKind,
        token: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<[bool; 2], DecodeError> {
        let column = Domain::Token.hash_member(kind as u64);
        let contexts = state.build_contexts(column, kind);
        let symbol = self.find_id(column, token).map_or(0, |id| id + 1);
        if let Some(id) = self
            .predictor
            .code_symbol(Alphabet::Index, &contexts, symbol)
            .checked_sub(1)
        {
            self.append_value(column, id, output)?;
            return Ok([1, 2].map(|input| self.predictor.has_matched(input)));
        }
        let (lines, start) = (self.predictor.get_last_lines(), output.len());
        match kind {
            TokenKind::Number => self.code_literal(column, state.member, &[], token, output)?,
            TokenKind::Word => self.code_word(state.word_script, token, output)?,
            _ => self.code_word(!state.word_script, token, output)?,
        }
        if let Some(id) =
            self.dictionaries
                .insert_value(column, &output[start..], self.is_encoder())
        {
            self.predictor.replace_escape(lines, id + 1);
        }
        Ok([false; 2])
    }
}
