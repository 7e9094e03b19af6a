//! What the view did with an entry.

use crate::Application;

/// Why the view rejected an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reason {
    code: u8,
    name: &'static str,
}

impl Reason {
    /// The writer lost its role before the entry's position in the order.
    pub const WRITER_REVOKED: Self = Self::from_parts(3, "writer_revoked");
    /// The application cannot decode the operation.
    pub const MALFORMED: Self = Self::from_parts(4, "malformed");
    /// A confirmed membership entry or fork proof changed nothing.
    pub const INVALID_CHANGE: Self = Self::from_parts(5, "invalid_change");
    /// An earlier entry of the order is the same part of the same request.
    pub const DUPLICATE: Self = Self::from_parts(6, "duplicate");
    /// The operation writes more than [`MAX_WRITTEN_BYTES`](crate::MAX_WRITTEN_BYTES).
    pub const TOO_LARGE: Self = Self::from_parts(7, "too_large");
    /// An admin has given up the operation as destroyed. The entry is its placeholder, or a copy that turned up later.
    pub const WAIVED: Self = Self::from_parts(8, "waived");
    /// The operation may be a retry of one that the view has forgotten, and its application does not
    /// [tolerate](Application::tolerates_duplicate) that.
    pub const RETRY_UNDECIDABLE: Self = Self::from_parts(9, "retry_undecidable");
    /// Both [`WRITER_REVOKED`](Self::WRITER_REVOKED), whose name it has, and [`DUPLICATE`](Self::DUPLICATE), which the
    /// application is told. Such an entry is no conflict. From [request version](Application::get_request_version) 2 on, it is
    /// `DUPLICATE` instead.
    pub const REVOKED_DUPLICATE: Self = Self::from_parts(10, Self::WRITER_REVOKED.name);
    /// The greatest `number` of an application's reason.
    pub const MAX_NUMBER: u8 = u8::MAX - FIRST_APPLICATION_CODE;

    /// Defines a reason of an application. `number` is stored in views, so it must never change.
    pub const fn new(number: u8, name: &'static str) -> Self {
        assert!(number <= Self::MAX_NUMBER, "reason number is too large");
        Self::from_parts(FIRST_APPLICATION_CODE + number, name)
    }

    /// The reason's name in the API.
    pub const fn name(self) -> &'static str {
        self.name
    }

    /// The reason for an operation whose writer has lost its role.
    #[cold]
    pub(crate) fn from_revocation(
        application: &dyn Application,
        rules_version: u32,
        is_duplicate: bool,
    ) -> Self {
        match (is_duplicate, application.get_request_version(rules_version)) {
            (false, _) => Self::WRITER_REVOKED,
            (true, ..=1) => Self::REVOKED_DUPLICATE,
            (true, _) => Self::DUPLICATE,
        }
    }

    const fn from_parts(code: u8, name: &'static str) -> Self {
        Self { code, name }
    }
}

impl std::fmt::Display for Reason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.name)
    }
}

const FIRST_APPLICATION_CODE: u8 = 16;

/// The result of applying an entry. An entry that is not an operation changes no row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The entry took effect.
    Applied,
    /// The entry changed none of the application's rows, and keeps its position.
    Rejected(Reason),
}

impl Outcome {
    /// Whether the entry took effect.
    #[inline]
    pub fn is_applied(self) -> bool {
        self == Self::Applied
    }

    /// The reason, if the entry was rejected.
    pub fn reason(self) -> Option<Reason> {
        match self {
            Self::Applied => None,
            Self::Rejected(reason) => Some(reason),
        }
    }
}

impl From<Result<(), Reason>> for Outcome {
    #[inline]
    fn from(result: Result<(), Reason>) -> Self {
        result.map_or_else(Self::Rejected, |()| Self::Applied)
    }
}

/// An outcome as it is stored and sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct OutcomeCode(pub u8);

impl OutcomeCode {
    pub(crate) const APPLIED: Self = Self(0);
    pub(crate) const APPLIED_FROM_ESCROW: Self = Self(1);
    /// A membership entry or fork proof, whose outcome its checkpoint decides.
    pub(crate) const PENDING_CHANGE: Self = Self(2);

    /// Returns the code of a rejection.
    #[inline]
    pub const fn from_reason(reason: Reason) -> Self {
        Self(reason.code)
    }

    #[inline]
    pub(crate) fn is_applied(self) -> bool {
        self.0 <= Self::PENDING_CHANGE.0
    }

    /// Returns the outcome, with its reason's name from `application`.
    pub fn decode(self, application: &dyn Application) -> Outcome {
        if self.is_applied() {
            return Outcome::Applied;
        }
        let built_in = [
            Reason::WRITER_REVOKED,
            Reason::MALFORMED,
            Reason::INVALID_CHANGE,
            Reason::DUPLICATE,
            Reason::TOO_LARGE,
            Reason::WAIVED,
            Reason::RETRY_UNDECIDABLE,
            Reason::REVOKED_DUPLICATE,
        ];
        let mut reasons = built_in.iter().chain(application.reasons());
        let reason = reasons.find(|reason| reason.code == self.0).copied();
        Outcome::Rejected(reason.unwrap_or(Reason::from_parts(self.0, "unknown")))
    }
}
