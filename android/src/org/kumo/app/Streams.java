package org.kumo.app;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The stream functions that API level 23 lacks. */
final class Streams {
    private Streams() { }

    static void copyBytes(InputStream input, OutputStream output) throws IOException {
        byte[] buffer = new byte[64 << 10];
        for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
            output.write(buffer, 0, length);
        }
    }

    /** Reads {@code input} to its end, and closes it. */
    static byte[] readBytes(InputStream input) throws IOException {
        try (InputStream source = input) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            copyBytes(source, bytes);
            return bytes.toByteArray();
        }
    }
}
