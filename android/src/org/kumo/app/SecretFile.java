package org.kumo.app;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;

/** A text that is stored only under the wrapping key: a version byte, a nonce, and the AES-GCM ciphertext. */
final class SecretFile {
    private static final String TRANSFORMATION = "AES/GCM/NoPadding";
    private static final int VERSION = 1;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;

    private final Platform platform;
    private final File file;

    SecretFile(Platform platform, File file) {
        this.platform = platform;
        this.file = file;
    }

    /** Returns null if the file does not exist. */
    String readText() throws IOException {
        if (!file.exists()) {
            return null;
        }
        byte[] bytes = Streams.readBytes(new FileInputStream(file));
        int start = 1 + NONCE_BYTES;
        if (bytes.length < start + TAG_BYTES || bytes[0] != VERSION) {
            throw new IOException(file + " is damaged, or has another version than " + VERSION);
        }
        try {
            Cipher cipher = Cipher.getInstance(TRANSFORMATION);
            GCMParameterSpec nonce = new GCMParameterSpec(TAG_BYTES * Byte.SIZE, bytes, 1, NONCE_BYTES);
            cipher.init(Cipher.DECRYPT_MODE, platform.getWrappingKey(false), nonce);
            return new String(cipher.doFinal(bytes, start, bytes.length - start), StandardCharsets.UTF_8);
        } catch (GeneralSecurityException error) {
            throw new IOException("cannot decrypt " + file + ": " + error, error);
        }
    }

    /** Replaces the file atomically and durably. */
    void writeText(String text) throws IOException {
        File temporaryFile = new File(file + ".new");
        try (FileOutputStream output = new FileOutputStream(temporaryFile)) {
            Cipher cipher = Cipher.getInstance(TRANSFORMATION);
            cipher.init(Cipher.ENCRYPT_MODE, platform.getWrappingKey(false));
            output.write(VERSION);
            output.write(cipher.getIV());
            output.write(cipher.doFinal(text.getBytes(StandardCharsets.UTF_8)));
            output.getFD().sync();
        } catch (GeneralSecurityException error) {
            throw new IOException("cannot encrypt " + file + ": " + error, error);
        }
        if (!temporaryFile.renameTo(file)) {
            throw new IOException("cannot rename " + temporaryFile + " to " + file);
        }
        platform.syncDirectory(file.getParentFile());
    }
}
