package org.kumo.app;

import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.os.ParcelFileDescriptor;
import android.text.InputType;
import android.view.View;
import android.widget.Button;
import android.widget.EditText;
import android.widget.TextView;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.json.JSONException;
import org.json.JSONObject;

/** Exports and imports bundles as documents, for example on a USB stick. */
public final class BundleActivity extends BaseActivity implements View.OnClickListener {
    private static final int EXPORT_REQUEST = 1;
    private static final int IMPORT_REQUEST = 2;

    // A transfer outlives the activity.
    private static volatile boolean isTransferring;
    private static volatile String result = "";

    private EditText checkpointField;
    private Button exportButton;
    private Button importButton;
    private TextView resultText;

    @Override protected void onCreate(Bundle state) {
        super.onCreate(state);
        checkpointField = addField(
            "For a smaller export, enter the receiver's Checkpoints figure.", InputType.TYPE_CLASS_NUMBER);
        exportButton = addButton("Export a bundle", this);
        importButton = addButton("Import a bundle", this);
        resultText = addText("");
    }

    @Override public void onClick(View view) {
        if (view == exportButton) {
            createDocument("bundle.kumo", EXPORT_REQUEST);
        } else {
            chooseDocument(IMPORT_REQUEST);
        }
    }

    @Override void refreshViews() {
        exportButton.setEnabled(!isTransferring);
        importButton.setEnabled(!isTransferring);
        column.setKeepScreenOn(isTransferring);
        resultText.setText(isTransferring ? "Copying. Leave the medium connected." : result);
    }

    @Override protected void onActivityResult(final int requestCode, int resultCode, final Intent data) {
        if (resultCode != RESULT_OK) {
            return;
        }
        final NodeApi api = launcher.getApi();
        if (api == null && requestCode == IMPORT_REQUEST) {
            result = "Nothing was copied, because the node is not running.";
            return;
        }
        final String firstCheckpoint = checkpointField.getText().toString();
        isTransferring = true;
        new Thread("kumo-bundle") {
            @Override public void run() {
                result = requestCode == EXPORT_REQUEST
                    ? exportBundle(firstCheckpoint, data.getData())
                    : importBundle(api, data.getData());
                isTransferring = false;
            }
        }.start();
    }

    private String exportBundle(String firstCheckpoint, Uri document) {
        try (ParcelFileDescriptor file = getContentResolver().openFileDescriptor(document, "wt")) {
            launcher.exportBundle(firstCheckpoint, new FileOutputStream(file.getFileDescriptor()));
            // A provider may return a pipe, which has no size and cannot be synced.
            if (file.getStatSize() >= 0) {
                file.getFileDescriptor().sync();
            }
            return "The bundle is exported. Eject the medium before you remove it.";
        } catch (IOException | InterruptedException | RuntimeException error) {
            return "The export failed, so delete its file: " + describeFailure(error);
        }
    }

    private String importBundle(NodeApi api, Uri document) {
        try (InputStream input = getContentResolver().openInputStream(document)) {
            return "The bundle is imported. " + new JSONObject(api.importBundle(input)).optString("warning");
        } catch (IOException | JSONException | RuntimeException error) {
            return "The import failed: " + describeFailure(error);
        }
    }

    private static String describeFailure(Exception error) {
        try {
            return new JSONObject(String.valueOf(error.getMessage())).getJSONObject("error").getString("message");
        } catch (JSONException notJson) {
            return error.toString();
        }
    }
}
