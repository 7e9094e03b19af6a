package org.kumo.app;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An offline tablet's WebView gets no updates, so it may be too old for the console. */
final class WebViewVersion {
    /** The first Chromium with container queries, {@code :has} and {@code AbortSignal.timeout}. */
    static final int MIN_VERSION = 105;

    private WebViewVersion() { }

    /** Returns null if the WebView with {@code userAgent} can run the console. */
    static String describeProblem(String userAgent) {
        Matcher matcher = Pattern.compile("Chrome/(\\d{1,6})\\.").matcher(userAgent);
        if (!matcher.find() || Integer.parseInt(matcher.group(1)) >= MIN_VERSION) {
            return null;
        }
        return "Android System WebView has version " + matcher.group(1) + ", and the console needs " + MIN_VERSION
            + ". Update it. Until then, this tablet only synchronizes, and exports and imports bundles.";
    }
}
