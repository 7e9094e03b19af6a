package org.kumo.app;

import android.app.KeyguardManager;
import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.os.PowerManager;
import android.provider.Settings;
import android.view.Menu;
import android.view.MenuItem;
import android.view.View;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import android.widget.LinearLayout;
import android.widget.TextView;

/** The node's console in a WebView, with the app's menu. */
public final class ConsoleActivity extends BaseActivity {
    private static final int STATUS_ITEM = 1;
    private static final int BUNDLES_ITEM = 2;
    private static final int RELOAD_ITEM = 3;
    private static final int OWNER_ITEM = 4;
    private static final int OWNER_REQUEST = 1;

    private TextView noticeText;
    private View batteryButton;
    private WebView webView;
    private ConsoleBridge bridge;
    private FileChooser fileChooser;
    private boolean isLoaded;

    @Override protected void onCreate(Bundle state) {
        super.onCreate(state);
        batteryButton = addButton("Let kumo synchronize while the screen is off", new View.OnClickListener() {
            @Override public void onClick(View view) {
                Uri app = Uri.parse("package:" + getPackageName());
                openActivity(new Intent(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS, app), -1);
            }
        });
        noticeText = addText("");
        webView = new WebView(this);
        bridge = new ConsoleBridge(this, webView);
        fileChooser = new FileChooser(this);
        webView.getSettings().setJavaScriptEnabled(true);
        webView.getSettings().setDomStorageEnabled(true);
        webView.getSettings().setAllowFileAccess(false);
        webView.addJavascriptInterface(bridge, "kumoApp");
        webView.setWebChromeClient(fileChooser);
        webView.setWebViewClient(new WebViewClient() {
            /** Any page could read the token from the bridge, so only the node's pages may load. */
            @Override public boolean shouldOverrideUrlLoading(WebView view, String url) {
                NodeApi api = launcher.getApi();
                return api == null || !url.startsWith(api.url + "/");
            }
        });
        column.addView(webView, new LinearLayout.LayoutParams(LinearLayout.LayoutParams.MATCH_PARENT, 0, 1));
        if (state == null && launcher.hasJoined()) {
            requestPermissions(new String[] {"android.permission.POST_NOTIFICATIONS"}, 0);
        }
    }

    @Override void refreshViews() {
        if (!launcher.hasJoined()) {
            startActivity(new Intent(this, JoinActivity.class));
            finish();
            return;
        }
        boolean isExempt = getSystemService(PowerManager.class).isIgnoringBatteryOptimizations(getPackageName());
        batteryButton.setVisibility(isExempt ? View.GONE : View.VISIBLE);
        NodeApi api = launcher.getApi();
        String problem = api == null
            ? "The node is starting. " + launcher.getNotice()
            : WebViewVersion.describeProblem(webView.getSettings().getUserAgentString());
        noticeText.setText(problem);
        noticeText.setVisibility(problem == null ? View.GONE : View.VISIBLE);
        // The page survives a restart of the node, with what the user has typed.
        if (problem == null && !isLoaded) {
            isLoaded = true;
            webView.loadUrl(api.url + "/");
        }
    }

    @Override public boolean onCreateOptionsMenu(Menu menu) {
        menu.add(Menu.NONE, STATUS_ITEM, Menu.NONE, "Status and log");
        menu.add(Menu.NONE, BUNDLES_ITEM, Menu.NONE, "Bundles");
        menu.add(Menu.NONE, RELOAD_ITEM, Menu.NONE, "Reload");
        menu.add(Menu.NONE, OWNER_ITEM, Menu.NONE, "Sign in as the owner");
        return true;
    }

    @Override public boolean onOptionsItemSelected(MenuItem item) {
        switch (item.getItemId()) {
            case STATUS_ITEM:
                return openActivity(new Intent(this, StatusActivity.class), -1);
            case BUNDLES_ITEM:
                return openActivity(new Intent(this, BundleActivity.class), -1);
            case RELOAD_ITEM:
                isLoaded = false;
                return true;
            case OWNER_ITEM:
                Intent intent = getSystemService(KeyguardManager.class).createConfirmDeviceCredentialIntent(null, null);
                return intent != null && openActivity(intent, OWNER_REQUEST);
            default:
                return false;
        }
    }

    @Override protected void onActivityResult(int requestCode, int resultCode, Intent data) {
        if (requestCode == FileChooser.DOCUMENT_REQUEST || requestCode == FileChooser.PHOTO_REQUEST) {
            fileChooser.handleResult(requestCode, resultCode == RESULT_OK, data);
        } else if (requestCode == ConsoleBridge.SAVE_REQUEST && resultCode == RESULT_OK) {
            bridge.writeDownload(data.getData());
        } else if (requestCode == OWNER_REQUEST && resultCode == RESULT_OK) {
            bridge.clearItems();
            isLoaded = false;
        }
    }

    @Override protected void onDestroy() {
        fileChooser.deletePhoto();
        column.removeView(webView);
        webView.destroy();
        super.onDestroy();
    }
}
