package org.kumo.app;

import android.app.Activity;
import android.app.AlertDialog;
import android.app.KeyguardManager;
import android.app.admin.DevicePolicyManager;
import android.content.ActivityNotFoundException;
import android.content.DialogInterface;
import android.content.Intent;
import android.os.Bundle;
import android.view.View;
import android.widget.Button;
import android.widget.EditText;
import android.widget.LinearLayout;
import android.widget.TextView;
import android.widget.Toast;

/** A column of views that is refreshed regularly, and hidden on a tablet without a screen lock. */
public abstract class BaseActivity extends Activity {
    private static final long REFRESH_INTERVAL_MS = 500;
    private static final int PADDING_PIXELS = 24;

    NodeLauncher launcher;
    LinearLayout column;
    private AlertDialog lockDialog;

    private final Runnable refreshTask = new Runnable() {
        @Override public void run() {
            column.postDelayed(this, REFRESH_INTERVAL_MS);
            if (!isFinishing()) {
                refreshViews();
            }
        }
    };

    /** Shows the launcher's present state. */
    abstract void refreshViews();

    @Override protected void onCreate(Bundle state) {
        super.onCreate(state);
        launcher = KumoApplication.getLauncher(this);
        column = new LinearLayout(this);
        column.setOrientation(LinearLayout.VERTICAL);
        setContentView(column);
    }

    /** The node also runs without a screen lock, so that it uploads its writes and learns of its removal. */
    @Override protected void onResume() {
        super.onResume();
        NodeService.startNode(this);
        boolean hasScreenLock = getSystemService(KeyguardManager.class).isDeviceSecure();
        column.setVisibility(hasScreenLock ? View.VISIBLE : View.GONE);
        if (hasScreenLock) {
            refreshTask.run();
            return;
        }
        lockDialog = new AlertDialog.Builder(this)
            .setMessage("kumo needs a screen lock, which protects its data if this tablet is lost.")
            .setCancelable(false)
            .setPositiveButton("Set a screen lock", new DialogInterface.OnClickListener() {
                @Override public void onClick(DialogInterface dialog, int button) {
                    openActivity(new Intent(DevicePolicyManager.ACTION_SET_NEW_PASSWORD), -1);
                }
            })
            .show();
    }

    @Override protected void onPause() {
        super.onPause();
        column.removeCallbacks(refreshTask);
        if (lockDialog != null) {
            lockDialog.dismiss();
        }
    }

    /** Returns whether an app handles {@code intent}. A negative {@code requestCode} asks for no result. */
    final boolean openActivity(Intent intent, int requestCode) {
        try {
            startActivityForResult(intent, requestCode);
            return true;
        } catch (ActivityNotFoundException error) {
            showMessage("No app on this tablet handles " + intent.getAction());
            return false;
        }
    }

    final boolean chooseDocument(int requestCode) {
        Intent intent = new Intent(Intent.ACTION_OPEN_DOCUMENT).addCategory(Intent.CATEGORY_OPENABLE);
        return openActivity(intent.setType("*/*"), requestCode);
    }

    final void createDocument(String fileName, int requestCode) {
        Intent intent = new Intent(Intent.ACTION_CREATE_DOCUMENT).addCategory(Intent.CATEGORY_OPENABLE);
        openActivity(intent.setType("application/octet-stream").putExtra(Intent.EXTRA_TITLE, fileName), requestCode);
    }

    /** Any thread may call it. */
    final void showMessage(final String text) {
        runOnUiThread(new Runnable() {
            @Override public void run() {
                Toast.makeText(BaseActivity.this, text, Toast.LENGTH_LONG).show();
            }
        });
    }

    final TextView addText(String text) {
        TextView view = new TextView(this);
        view.setText(text);
        view.setPadding(PADDING_PIXELS, PADDING_PIXELS, PADDING_PIXELS, PADDING_PIXELS);
        column.addView(view);
        return view;
    }

    final EditText addField(String label, int inputType) {
        addText(label);
        EditText field = new EditText(this);
        field.setInputType(inputType);
        column.addView(field);
        return field;
    }

    final Button addButton(String label, View.OnClickListener listener) {
        Button button = new Button(this);
        button.setText(label);
        button.setOnClickListener(listener);
        column.addView(button);
        return button;
    }
}
