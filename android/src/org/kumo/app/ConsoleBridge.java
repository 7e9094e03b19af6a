package org.kumo.app;

import android.net.Uri;
import android.print.PrintManager;
import android.util.Base64;
import android.webkit.JavascriptInterface;
import android.webkit.WebView;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The console's {@code kumoApp}: storage for its tokens, and the downloads and printing that a WebView lacks. */
public final class ConsoleBridge {
    static final int SAVE_REQUEST = 2;
    private static final String TOKEN_KEY = "kumo.token";

    private final BaseActivity activity;
    private final WebView webView;
    /** The other items, such as a clerk's session, are never stored. */
    private final Map<String, String> items = new ConcurrentHashMap<>();
    private volatile byte[] download;

    ConsoleBridge(BaseActivity activity, WebView webView) {
        this.activity = activity;
        this.webView = webView;
    }

    @JavascriptInterface public String getItem(String key) {
        return TOKEN_KEY.equals(key) ? activity.launcher.getConsoleToken() : items.get(key);
    }

    @JavascriptInterface public void setItem(String key, String value) throws IOException {
        if (TOKEN_KEY.equals(key)) {
            activity.launcher.saveConsoleToken(value);
        } else {
            items.put(key, value);
        }
    }

    @JavascriptInterface public void saveFile(final String fileName, String base64) {
        download = Base64.decode(base64, Base64.DEFAULT);
        webView.post(new Runnable() {
            @Override public void run() {
                activity.createDocument(fileName, SAVE_REQUEST);
            }
        });
    }

    @JavascriptInterface public void print() {
        webView.post(new Runnable() {
            @Override public void run() {
                PrintManager manager = activity.getSystemService(PrintManager.class);
                manager.print("kumo", webView.createPrintDocumentAdapter("kumo"), null);
            }
        });
    }

    /** Returns the console to the owner's token. */
    void clearItems() {
        items.clear();
        try {
            setItem(TOKEN_KEY, "");
        } catch (IOException error) {
            activity.showMessage(error.getMessage());
        }
    }

    /** Writes the content of the last {@link #saveFile} to {@code document}. */
    void writeDownload(final Uri document) {
        final byte[] bytes = download;
        download = null;
        if (bytes == null) {
            activity.showMessage("The file is empty, because Android restarted the app. Download it again.");
            return;
        }
        new Thread("kumo-download") {
            @Override public void run() {
                try (OutputStream output = activity.getContentResolver().openOutputStream(document, "wt")) {
                    output.write(bytes);
                } catch (IOException | RuntimeException error) {
                    activity.showMessage("The file is not saved: " + error.getMessage());
                    return;
                }
                activity.showMessage("The file is saved.");
            }
        }.start();
    }
}
