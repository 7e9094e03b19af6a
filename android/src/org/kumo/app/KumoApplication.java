package org.kumo.app;

import android.app.ActivityManager;
import android.app.Application;
import android.content.Context;
import android.os.PowerManager;
import android.security.keystore.KeyGenParameterSpec;
import android.security.keystore.KeyProperties;
import android.system.ErrnoException;
import android.system.Os;
import android.system.OsConstants;
import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Arrays;
import javax.crypto.KeyGenerator;
import javax.crypto.SecretKey;

/** Owns the process's launcher, and gives it Android's services. */
public final class KumoApplication extends Application implements Platform {
    private static final String KEYSTORE = "AndroidKeyStore";
    private static final String KEY_ALIAS = "secrets";
    /** A merge that makes no progress for this long lets the tablet sleep. */
    private static final long WAKE_LOCK_TIMEOUT_MS = 120_000;

    private NodeLauncher launcher;
    private PowerManager.WakeLock wakeLock;

    static NodeLauncher getLauncher(Context context) {
        return ((KumoApplication) context.getApplicationContext()).launcher;
    }

    @Override public void onCreate() {
        super.onCreate();
        wakeLock = getSystemService(PowerManager.class).newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "kumo:merge");
        wakeLock.setReferenceCounted(false);
        File executable = new File(getApplicationInfo().nativeLibraryDir, "libkumo.so");
        launcher = new NodeLauncher(this, Arrays.asList(executable.getPath(), "app"), getNoBackupFilesDir());
        launcher.start();
    }

    /** The key needs no user authentication: Android deletes such keys together with the screen lock. */
    @Override public SecretKey getWrappingKey(boolean mayGenerate) throws GeneralSecurityException, IOException {
        KeyStore keyStore = KeyStore.getInstance(KEYSTORE);
        keyStore.load(null);
        SecretKey key = (SecretKey) keyStore.getKey(KEY_ALIAS, null);
        if (key != null) {
            return key;
        }
        if (!mayGenerate) {
            throw new GeneralSecurityException("the Keystore has no key named " + KEY_ALIAS);
        }
        KeyGenerator generator = KeyGenerator.getInstance(KeyProperties.KEY_ALGORITHM_AES, KEYSTORE);
        generator.init(
            new KeyGenParameterSpec.Builder(KEY_ALIAS, KeyProperties.PURPOSE_ENCRYPT | KeyProperties.PURPOSE_DECRYPT)
                .setKeySize(256)
                .setBlockModes(KeyProperties.BLOCK_MODE_GCM)
                .setEncryptionPaddings(KeyProperties.ENCRYPTION_PADDING_NONE)
                .build());
        return generator.generateKey();
    }

    @Override public void syncDirectory(File directory) throws IOException {
        try {
            FileDescriptor descriptor = Os.open(directory.getPath(), OsConstants.O_RDONLY, 0);
            try {
                Os.fsync(descriptor);
            } finally {
                Os.close(descriptor);
            }
        } catch (ErrnoException error) {
            throw new IOException("cannot sync " + directory + ": " + error.getMessage(), error);
        }
    }

    @Override public void renewWakeLock() {
        wakeLock.acquire(WAKE_LOCK_TIMEOUT_MS);
    }

    @Override public void releaseWakeLock() {
        wakeLock.release();
    }

    @Override public void clearAppData() {
        getSystemService(ActivityManager.class).clearApplicationUserData();
    }
}
