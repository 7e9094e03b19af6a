package org.kumo.app;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/** The node's newest log lines, in two files of bounded size. */
final class LogFile {
    static final int MAX_FILE_BYTES = 64 << 10;

    private final File currentFile;
    private final File previousFile;

    LogFile(File directory) {
        currentFile = new File(directory, "kumo.log");
        previousFile = new File(directory, "kumo.log.1");
    }

    /** Returns false if the line was dropped, as on a full disk. */
    synchronized boolean appendLine(String line) {
        if (currentFile.length() >= MAX_FILE_BYTES && !currentFile.renameTo(previousFile)) {
            return false;
        }
        try (OutputStream output = new FileOutputStream(currentFile, true)) {
            output.write((line + "\n").getBytes(StandardCharsets.UTF_8));
            return true;
        } catch (IOException error) {
            return false;
        }
    }

    synchronized String readText() throws IOException {
        StringBuilder text = new StringBuilder();
        for (File file : new File[] {previousFile, currentFile}) {
            if (file.exists()) {
                text.append(new String(Streams.readBytes(new FileInputStream(file)), StandardCharsets.UTF_8));
            }
        }
        return text.toString();
    }
}
