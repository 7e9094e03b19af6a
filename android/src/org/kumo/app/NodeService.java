package org.kumo.app;

import android.app.Notification;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.app.Service;
import android.content.Context;
import android.content.Intent;
import android.net.wifi.WifiManager;
import android.os.IBinder;

/** The foreground service under which the node runs. It calls APIs after level 23 by reflection. */
public final class NodeService extends Service {
    private static final String CHANNEL_ID = "node";
    private static final int IMPORTANCE_LOW = 2;

    private WifiManager.MulticastLock multicastLock;

    static void startNode(Context context) {
        try {
            Context.class.getMethod("startForegroundService", Intent.class)
                .invoke(context, new Intent(context, NodeService.class));
        } catch (ReflectiveOperationException error) {
            KumoApplication.getLauncher(context).log.appendLine("cannot start the service: " + error.getCause());
        }
    }

    @Override public void onCreate() {
        // Wi-Fi otherwise filters the multicast packets by which a camp's nodes find each other.
        multicastLock = getSystemService(WifiManager.class).createMulticastLock("kumo");
        multicastLock.acquire();
        KumoApplication.getLauncher(this).setEnabled(true);
    }

    @Override public int onStartCommand(Intent intent, int flags, int startId) {
        startForeground(1, buildNotification());
        return START_STICKY;
    }

    @Override public IBinder onBind(Intent intent) {
        return null;
    }

    @Override public void onDestroy() {
        KumoApplication.getLauncher(this).setEnabled(false);
        multicastLock.release();
    }

    private Notification buildNotification() {
        Intent intent = new Intent(this, ConsoleActivity.class).addFlags(Intent.FLAG_ACTIVITY_SINGLE_TOP);
        try {
            Class<?> channelClass = Class.forName("android.app.NotificationChannel");
            Object channel = channelClass.getConstructor(String.class, CharSequence.class, int.class)
                .newInstance(CHANNEL_ID, "Synchronization", IMPORTANCE_LOW);
            NotificationManager.class.getMethod("createNotificationChannel", channelClass)
                .invoke(getSystemService(NotificationManager.class), channel);
            return Notification.Builder.class.getConstructor(Context.class, String.class).newInstance(this, CHANNEL_ID)
                .setSmallIcon(android.R.drawable.stat_notify_sync_noanim)
                .setContentTitle("kumo is running")
                .setContentIntent(PendingIntent.getActivity(this, 0, intent, PendingIntent.FLAG_IMMUTABLE))
                .build();
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException(error);
        }
    }
}
