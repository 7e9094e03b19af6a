//! Serves the console's static files, which are part of the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

use super::state::ApiState;

const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! embed_file {
    ($name:literal, $media_type:literal) => {
        embed_file!(concat!("/console/", $name), $name, $media_type)
    };
    ($path:expr, $name:literal, $media_type:literal) => {
        (
            $path,
            concat!($media_type, "; charset=utf-8"),
            include_str!(concat!("../console/static/", $name)),
        )
    };
}

/// Joins the translation files of a language into one JSON object, with a member for each area.
macro_rules! embed_messages {
    ($language:literal) => {
        embed_messages!($language:
            "catalogue",
            "common",
            "conflicts",
            "enrolment",
            "errors",
            "fleet",
            "forms",
            "health",
            "history",
            "home",
            "lots",
            "network",
            "node",
            "operations",
            "orders",
            "people",
            "print",
            "reasons",
            "recounts",
            "reports",
            "shell",
            "stock",
            "stocktake",
            "waybills",
        )
    };
    ($language:literal: $($area:literal,)*) => {
        (
            concat!("/console/locales/", $language, ".json"),
            "application/json",
            concat!(
                "{",
                $(
                    "\"", $area, "\":",
                    include_str!(concat!("../console/static/locales/", $language, "/", $area, ".json")),
                    ",",
                )*
                // JSON has no trailing comma.
                "\"\":{}}"
            ),
        )
    };
}

const FILES: &[(&str, &str, &str)] = &[
    embed_file!("/", "index.html", "text/html"),
    embed_file!("style.css", "text/css"),
    embed_file!("headquarters.css", "text/css"),
    (
        "/console/waybill.css",
        "text/css; charset=utf-8",
        kumo_documents::waybill::STYLE,
    ),
    embed_messages!("ar"),
    embed_messages!("en"),
    embed_messages!("fr"),
    embed_file!("accepting.js", "text/javascript"),
    embed_file!("alert.js", "text/javascript"),
    embed_file!("api.js", "text/javascript"),
    embed_file!("app.js", "text/javascript"),
    embed_file!("approvals.js", "text/javascript"),
    embed_file!("attempts.js", "text/javascript"),
    embed_file!("backup_key.js", "text/javascript"),
    embed_file!("card_order.js", "text/javascript"),
    embed_file!("catalogue.js", "text/javascript"),
    embed_file!("clock.js", "text/javascript"),
    embed_file!("conflicts.js", "text/javascript"),
    embed_file!("counts.js", "text/javascript"),
    embed_file!("deliveries.js", "text/javascript"),
    embed_file!("dom.js", "text/javascript"),
    embed_file!("enrolment.js", "text/javascript"),
    embed_file!("equal_parts.js", "text/javascript"),
    embed_file!("fields.js", "text/javascript"),
    embed_file!("figures.js", "text/javascript"),
    embed_file!("files.js", "text/javascript"),
    embed_file!("fleet.js", "text/javascript"),
    embed_file!("header.js", "text/javascript"),
    embed_file!("health.js", "text/javascript"),
    embed_file!("history.js", "text/javascript"),
    embed_file!("home.js", "text/javascript"),
    embed_file!("i18n.js", "text/javascript"),
    embed_file!("invitations.js", "text/javascript"),
    embed_file!("lots.js", "text/javascript"),
    embed_file!("main.js", "text/javascript"),
    embed_file!("matches.js", "text/javascript"),
    embed_file!("mistakes.js", "text/javascript"),
    embed_file!("names.js", "text/javascript"),
    embed_file!("network.js", "text/javascript"),
    embed_file!("node_messages.js", "text/javascript"),
    embed_file!("numbers.js", "text/javascript"),
    embed_file!("order_forms.js", "text/javascript"),
    embed_file!("orders.js", "text/javascript"),
    embed_file!("pages.js", "text/javascript"),
    embed_file!("people.js", "text/javascript"),
    embed_file!("receipts.js", "text/javascript"),
    embed_file!("receiving.js", "text/javascript"),
    embed_file!("redraw.js", "text/javascript"),
    embed_file!("reports.js", "text/javascript"),
    embed_file!("results.js", "text/javascript"),
    embed_file!("sheet.js", "text/javascript"),
    embed_file!("shipments.js", "text/javascript"),
    embed_file!("signin.js", "text/javascript"),
    embed_file!("stocktake.js", "text/javascript"),
    embed_file!("text.js", "text/javascript"),
    embed_file!("tiles.js", "text/javascript"),
    embed_file!("views.js", "text/javascript"),
    embed_file!("waybills.js", "text/javascript"),
    embed_file!("writes.js", "text/javascript"),
];

pub fn build_router() -> Router<ApiState> {
    FILES
        .iter()
        .fold(Router::new(), |router, &(path, media_type, text)| {
            let headers = [
                (header::CONTENT_TYPE, media_type),
                (header::CONTENT_SECURITY_POLICY, POLICY),
                (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
                (header::CACHE_CONTROL, "no-cache"),
            ];
            router.route(path, get(async move || (headers, text)))
        })
}
