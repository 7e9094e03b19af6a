//! Codes text and JSON token by token.

use kumo_log::DecodeError;
use xxhash_rust::xxh3::xxh3_64;

use super::tokenizer::{TokenKind, read_token};
use super::{Alphabet, Contexts, Domain, Model, NO_CONTEXT, Origin, hash_parts};

const SCOPE_INDEX_BITS: u32 = 12;
const UNKNOWN_SCRIPT: u64 = 0;
const ASCII_SCRIPT: u64 = 1;
const LATIN_SCRIPT: u64 = 2;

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
    /// The last separator with the name of a JSON member, or else the column.
    member: u64,
    /// The number of tokens since `member`.
    token_count: u64,
    previous_kind: TokenKind,
    previous_token: u64,
    /// The last word since `member`, or else `member`.
    previous_word: u64,
    /// The last two tokens, if they have occurred together before.
    previous_pair: u64,
    /// The script of `previous_word`, or else `scope_script`.
    word_script: u64,
    /// The last script of the scope. ASCII replaces no other, since every language uses it for codes.
    scope_script: u64,
}

impl TextState {
    fn get_position(&self) -> u64 {
        hash_parts([
            self.member,
            self.token_count.min(24),
            self.previous_kind as u64,
        ])
    }

    fn push_token(&mut self, kind: TokenKind, token: &[u8], is_known_pair: bool) {
        let hash = xxh3_64(token);
        self.previous_pair = if is_known_pair {
            hash_parts([self.previous_token, hash])
        } else {
            NO_CONTEXT
        };
        (self.previous_kind, self.previous_token) = (kind, hash);
        self.token_count += 1;
        if kind == TokenKind::Word || !token.is_ascii() {
            (self.previous_word, self.word_script) = (hash, detect_script(token));
            if self.word_script != ASCII_SCRIPT || self.scope_script == UNKNOWN_SCRIPT {
                self.scope_script = self.word_script;
            }
        } else if token.windows(2).any(|pair| pair == b"\":") {
            (self.member, self.previous_word, self.token_count) = (hash, hash, 0);
            self.word_script = self.scope_script;
        }
    }
}

/// Identifies the Unicode block of the first character of `word` that is not ASCII.
fn detect_script(word: &[u8]) -> u64 {
    match word[word.iter().take_while(|byte| byte.is_ascii()).count()..] {
        [] => ASCII_SCRIPT,
        [..0xce, ..] | [0xe1, 0xb8..=0xbb, ..] => LATIN_SCRIPT,
        [first @ (0xe0 | 0xe1), second, ..] => u64::from(first) << 8 | u64::from(second >> 1),
        [0xe3..=0xe9, ..] => 0xe3,
        [0xea..=0xed, ..] => 0xea,
        [first, ..] => u64::from(first >> 2),
    }
}

impl Model {
    pub(super) fn code_text(
        &mut self,
        origin: Origin<'_>,
        mut text: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let Origin { column, scope, .. } = origin;
        let script_index = (hash_parts([scope]) >> (64 - SCOPE_INDEX_BITS)) as usize;
        let script = match self.scripts.0[script_index] {
            [cached_scope, script] if cached_scope == scope && scope != NO_CONTEXT => script,
            _ => UNKNOWN_SCRIPT,
        };
        let mut state = TextState {
            scope,
            member: column,
            token_count: 0,
            previous_kind: TokenKind::End,
            previous_token: column,
            previous_word: column,
            previous_pair: NO_CONTEXT,
            word_script: script,
            scope_script: script,
        };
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
            let is_known_pair = self.code_token(&state, kind, token, output)?;
            if output.len() == start {
                return Err(DecodeError::Invalid("empty token"));
            }
            state.push_token(kind, &output[start..], is_known_pair);
        }
    }

    fn code_token_kind(&mut self, state: &TextState, kind: TokenKind) -> TokenKind {
        let class = Domain::TokenKind.hash_member(state.previous_kind as u64);
        let contexts = Contexts::new(
            class,
            [state.get_position(), state.previous_token],
            [state.previous_pair],
        );
        TokenKind::ALL[self
            .predictor
            .code_symbol(Alphabet::Bits(2), &contexts, kind as u32) as usize]
    }

    /// Codes the id of `token` plus 1, or 0 and a literal. Returns whether it has followed the previous token before.
    fn code_token(
        &mut self,
        state: &TextState,
        kind: TokenKind,
        token: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<bool, DecodeError> {
        let column = Domain::Token.hash_member(kind as u64);
        let is_first = u64::from(state.token_count == 0);
        let class = hash_parts([column, is_first, state.member % 61]);
        let script = if state.word_script == LATIN_SCRIPT {
            ASCII_SCRIPT
        } else {
            state.word_script
        };
        let in_scope = match state.scope {
            scope if scope != NO_CONTEXT && state.token_count == 0 => {
                hash_parts([scope, state.member])
            }
            _ => state.previous_pair,
        };
        let (dense, previous) = match kind {
            TokenKind::Word => (
                [script, hash_parts([state.scope_script, state.member])],
                state.previous_word,
            ),
            TokenKind::Number => ([state.member, state.get_position()], state.previous_token),
            _ if state.previous_kind == TokenKind::Separator => {
                ([script, state.previous_token], state.previous_token)
            }
            _ => (
                [state.member, state.get_position()],
                hash_parts([state.member, state.previous_token]),
            ),
        };
        let contexts = Contexts::with_column(column, class, dense, [in_scope, previous]);
        let symbol = self.find_id(column, token).map_or(0, |id| id + 1);
        if let Some(id) = self
            .predictor
            .code_symbol(Alphabet::Index, &contexts, symbol)
            .checked_sub(1)
        {
            self.append_value(column, id, output)?;
            return Ok(self.predictor.has_matched(1));
        }
        let (lines, start) = (self.predictor.get_last_lines(), output.len());
        let variant = if kind == TokenKind::Number {
            state.member
        } else {
            script
        };
        self.code_literal(column, variant, &[], token, output)?;
        if let Some(id) =
            self.dictionaries
                .insert_value(column, &output[start..], self.is_encoder())
        {
            self.predictor.replace_escape(lines, id + 1);
        }
        Ok(false)
    }
}
