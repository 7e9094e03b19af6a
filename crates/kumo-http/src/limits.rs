//! Limits of the HTTP API. `docs/api.md` lists them.

use std::time::Duration;

/// The most items in one page of a list.
pub const MAX_PAGE_LIMIT: usize = 10_000;
/// The number of items in a page when the request has no `limit`.
pub const DEFAULT_PAGE_LIMIT: usize = 1_000;
/// The most pinned views.
pub const MAX_PINNED_VIEWS: usize = 64;
/// The most bytes of rows that only the earlier pinned views keep in memory.
pub const MAX_PINNED_BYTES: usize = 128 << 20;
/// A pinned view expires after this long without a read.
pub const PINNED_VIEW_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A page of checkpoints ends early once its cuts have this many lengths.
pub const MAX_PAGE_CUT_LENGTHS: usize = 200_000;
/// The most entries whose subjects one request lists.
pub const MAX_SUBJECT_ID_COUNT: usize = 100;
/// The most operations in one NDJSON body.
pub const MAX_LINE_COUNT: usize = 10_000;
/// The same with `bulk=true`.
pub const MAX_BULK_LINE_COUNT: usize = 250_000;
/// The largest NDJSON body.
pub const MAX_NDJSON_BYTES: usize = 64 << 20;
/// The largest CSV file or workbook.
pub const MAX_FILE_BYTES: usize = 64 << 20;
/// The largest JSON body.
pub const MAX_JSON_BYTES: usize = 4 << 20;
/// The longest `Idempotency-Key`.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 1_024;
/// The most requests in progress, waits and event streams included. More get a 429.
pub const MAX_CONCURRENT_REQUESTS: usize = 4_096;
/// How long a request waits when it has no `timeout_ms`.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a membership change waits for its confirmation before it is `pending`.
pub const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(8);
/// A body is refused after this long without data.
pub const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the rest of a refused body is read before the error is sent.
pub const BODY_DISCARD_TIMEOUT: Duration = Duration::from_secs(1);
/// After its last response, a connection's input is discarded for at most this long.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(600);
/// The most bytes in the bodies of all requests in progress. More get a 429.
pub const MAX_BUFFERED_BODY_BYTES: usize = 256 << 20;
/// The most bytes in the large responses to reads that clients have not received yet. More get a 429.
pub const MAX_BUFFERED_RESPONSE_BYTES: usize = 128 << 20;
/// A response up to this size does not count as large, so that stalled clients cannot block small reads.
pub const MAX_SMALL_RESPONSE_BYTES: usize = 64 << 10;
/// A connection is closed once its client has accepted no byte of a response for this long.
pub const RESPONSE_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection that has never carried the token is closed after this long without a complete request.
pub const UNAUTHENTICATED_TIMEOUT: Duration = Duration::from_secs(20);
/// It is also closed once this many newer connections have opened.
pub const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 2_048;
/// Any connection is closed after this long between a response and the next complete request.
pub const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(900);
/// The most open connections. More wait in the listen queue.
pub const MAX_CONNECTIONS: usize = 8_192;
/// The largest request line with its headers. A larger one gets a 431.
pub const MAX_HEADER_BYTES: usize = 64 << 10;
