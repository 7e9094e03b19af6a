package org.kumo.app;

import android.content.Intent;
import android.os.Bundle;
import android.text.InputType;
import android.view.View;
import android.widget.Button;
import android.widget.EditText;
import android.widget.TextView;

/** Joins with a pasted, shared or opened invitation. Any app can send one, so only the button starts a join. */
public final class JoinActivity extends BaseActivity implements View.OnClickListener {
    private EditText invitationField;
    private EditText siteField;
    private Button joinButton;
    private TextView noticeText;

    @Override protected void onCreate(Bundle state) {
        super.onCreate(state);
        int inputType = InputType.TYPE_CLASS_TEXT | InputType.TYPE_TEXT_FLAG_NO_SUGGESTIONS;
        invitationField = addField("Paste the invitation from your admin, or scan it with the camera app.", inputType);
        siteField = addField("This tablet's site, spelled as on the other devices of its camp", inputType);
        joinButton = addButton("Join", this);
        noticeText = addText("");
        String link = getIntent().getDataString();
        String text = link == null ? getIntent().getStringExtra(Intent.EXTRA_TEXT) : link;
        if (text != null && launcher.hasJoined()) {
            showMessage("This tablet has joined a database already.");
        } else if (text != null) {
            invitationField.setText(text);
            siteField.setText(new InvitationLink(text).site);
        }
    }

    @Override public void onClick(View view) {
        InvitationLink link = new InvitationLink(invitationField.getText().toString());
        String typedSite = siteField.getText().toString().trim();
        String site = typedSite.isEmpty() ? link.site : typedSite;
        siteField.setText(site);
        if (site.isEmpty()) {
            siteField.setError("Enter the site.");
        } else {
            launcher.requestJoin(link.token, site);
        }
    }

    @Override void refreshViews() {
        joinButton.setEnabled(!launcher.isJoining());
        column.setKeepScreenOn(launcher.isJoining());
        noticeText.setText(launcher.getNotice());
        if (launcher.hasJoined()) {
            startActivity(new Intent(this, ConsoleActivity.class).addFlags(Intent.FLAG_ACTIVITY_NEW_TASK));
            finish();
        }
    }
}
