package org.kumo.app;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;

/** Starts the node at the first unlock after a reboot, and after an update of the app. */
public final class BootReceiver extends BroadcastReceiver {
    @Override public void onReceive(Context context, Intent intent) {
        if (KumoApplication.getLauncher(context).hasJoined()) {
            NodeService.startNode(context);
        }
    }
}
