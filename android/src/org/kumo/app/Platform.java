package org.kumo.app;

import java.io.File;
import java.io.IOException;
import java.security.GeneralSecurityException;
import javax.crypto.SecretKey;

/** What the launcher needs from Android. Tests implement it on a JVM. */
interface Platform {
    /** Returns the AES key that wraps the secrets. A missing one is generated only if {@code mayGenerate} is set. */
    SecretKey getWrappingKey(boolean mayGenerate) throws GeneralSecurityException, IOException;

    /** Makes the creations and renames in {@code directory} durable. */
    void syncDirectory(File directory) throws IOException;

    /** Keeps the CPU awake for a limited time from now. */
    void renewWakeLock();

    void releaseWakeLock();

    /** Deletes all files and keys of the app. It is called only once the node has erased its own directory. */
    void clearAppData();
}
