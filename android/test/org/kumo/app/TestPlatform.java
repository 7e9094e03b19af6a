package org.kumo.app;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.function.Consumer;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** Replaces the Keystore by a fixed key, and reports the other calls. */
final class TestPlatform implements Platform {
    final byte[] key = new byte[32];
    private final File root;
    private final Consumer<String> reportCall;

    TestPlatform(File root, Consumer<String> reportCall) {
        this.root = root;
        this.reportCall = reportCall;
    }

    @Override public SecretKey getWrappingKey(boolean mayGenerate) {
        return new SecretKeySpec(key, "AES");
    }

    @Override public void syncDirectory(File directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory.toPath())) {
            channel.force(true);
        }
    }

    @Override public void renewWakeLock() {
        reportCall.accept("renewWakeLock");
    }

    @Override public void releaseWakeLock() {
        reportCall.accept("releaseWakeLock");
    }

    @Override public void clearAppData() {
        try {
            Enrolment.deleteTree(new File(root, "member"));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        reportCall.accept("clearAppData");
    }
}
