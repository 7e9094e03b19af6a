package org.kumo.app;

import android.graphics.Typeface;
import android.os.Bundle;
import android.view.View;
import android.widget.ScrollView;
import android.widget.TextView;
import java.io.IOException;

/** Shows the text of {@code kumo status} and the log. It needs neither a WebView nor a running node. */
public final class StatusActivity extends BaseActivity implements View.OnClickListener {
    private TextView statusText;
    private TextView logText;

    @Override protected void onCreate(Bundle state) {
        super.onCreate(state);
        ScrollView scrollView = new ScrollView(this);
        setContentView(scrollView);
        scrollView.addView(column);
        statusText = addText("");
        statusText.setTypeface(Typeface.MONOSPACE);
        addButton("Show the log", this);
        logText = addText("");
        logText.setTypeface(Typeface.MONOSPACE);
        logText.setTextIsSelectable(true);
    }

    @Override public void onClick(View view) {
        try {
            logText.setText(launcher.log.readText());
        } catch (IOException error) {
            logText.setText("Cannot read the log: " + error.getMessage());
        }
    }

    @Override void refreshViews() {
        statusText.setText(launcher.pollStatus() + "\n\n" + launcher.getNotice());
    }
}
