//! Commands whose response a gateway has replaced or truncated.

use axum::{Router, http::StatusCode, http::header};

use super::*;

#[test]
fn a_replaced_or_truncated_response_fails_and_keeps_the_backup() {
    let hub = TestNode::start_founder();
    confirm_write(&hub, build_receive("north", "rice", 1));
    let path = export_bundle(&hub);
    let backup = fs::read(&path).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for (status, media_type, body) in [
        (StatusCode::OK, "text/html", b"<p>Sign in</p>".to_vec()),
        (StatusCode::FOUND, "text/html", Vec::new()),
        (StatusCode::OK, "application/json", b"{}".to_vec()),
        (
            StatusCode::OK,
            "application/json",
            br#"{"id":"request-17","status":"pending"}"#.to_vec(),
        ),
        (
            StatusCode::OK,
            "application/json",
            br#"{"trusted":false,"acknowledged":false,"missing_approval_count":null}"#.to_vec(),
        ),
        (
            StatusCode::OK,
            "application/octet-stream",
            backup[..backup.len() - 12].to_vec(),
        ),
    ] {
        let listener = runtime
            .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
            .unwrap();
        let url_argument = format!("--api-url={}", listener.local_addr().unwrap());
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::LOCATION, "/login"),
        ];
        let router =
            Router::new().fallback(move |_: bytes::Bytes| async move { (status, headers, body) });
        runtime.spawn(axum::serve(listener, router).into_future());
        let csv_path = hub.get_path("stock.csv");
        fs::write(&csv_path, "site,item,quantity\nnorth,rice,40\n").unwrap();
        for arguments in [
            &["bundle", "export", &path][..],
            &["bundle", "import", &path],
            &["import", "stock", csv_path.to_str().unwrap(), "--repeat"],
            &["member", "remove", "stolen"],
            &["log", "waive", &"0".repeat(32)],
            &["storage", "acknowledge-loss"],
            &["confirmer", "trust-disk"],
            &["recover", "admin", "hub", "--yes"],
            &["recover", "choose-chain", "--yes"],
            &["recover", "choose-chain", &path, "--yes"],
        ] {
            let output = hub.run_command(&[arguments, &[&url_argument]].concat(), b"");
            assert_eq!(
                output.status.code(),
                Some(1),
                "{arguments:?} with {media_type}"
            );
        }
        assert_eq!(fs::read(&path).unwrap(), backup);
    }
}
