package org.kumo.app;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;

/** One process of {@code kumo app}. docs/formats/app.md specifies its lines. */
final class NodeProcess {
    private final Process process;
    private final BufferedReader events;
    private final LogFile log;

    NodeProcess(ProcessBuilder builder, LogFile log) throws IOException {
        this.log = log;
        process = builder.start();
        events = openReader(process.getInputStream());
        new Thread("kumo-log") {
            @Override public void run() {
                copyLog();
            }
        }.start();
    }

    /** Returns the next event's name and text, or null once the process has ended. It answers host lookups itself. */
    String[] readEvent() throws IOException {
        for (String line = events.readLine(); line != null; line = events.readLine()) {
            final String[] words = line.split(" ", -1);
            if (words.length == 3 && "resolve".equals(words[0])) {
                new Thread("kumo-dns") {
                    @Override public void run() {
                        sendLine("addresses " + words[1] + resolveHost(words[2]));
                    }
                }.start();
            } else if (words.length > 1) {
                return line.split(" ", 2);
            }
        }
        return null;
    }

    synchronized void sendLine(String line) {
        try {
            process.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
            process.getOutputStream().flush();
        } catch (IOException error) {
            log.appendLine("cannot write to the node: " + error);
        }
    }

    /** Makes the node shut down. */
    synchronized void closeInput() {
        try {
            process.getOutputStream().close();
        } catch (IOException error) {
            log.appendLine("cannot close the node's input: " + error);
        }
    }

    /** Returns the exit code. */
    int waitForExit() throws IOException, InterruptedException {
        closeInput();
        events.close();
        return process.waitFor();
    }

    private String resolveHost(String host) {
        StringBuilder text = new StringBuilder();
        try {
            for (InetAddress address : InetAddress.getAllByName(host)) {
                text.append(' ').append(address.getHostAddress());
            }
            return text.toString();
        } catch (UnknownHostException error) {
            return "";
        }
    }

    private void copyLog() {
        try (BufferedReader lines = openReader(process.getErrorStream())) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                log.appendLine(line);
            }
        } catch (IOException error) {
            log.appendLine("cannot read the node's log: " + error);
        }
    }

    private static BufferedReader openReader(InputStream input) {
        return new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8));
    }
}
