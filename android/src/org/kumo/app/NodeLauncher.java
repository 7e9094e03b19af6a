package org.kumo.app;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Joins a database, and then keeps its node running. It uses no Android class, so a JVM can test it. */
final class NodeLauncher extends Thread {
    private static final long MIN_RESTART_DELAY_MS = 500;
    private static final long MAX_RESTART_DELAY_MS = 30_000;
    /** The node refuses it. An empty token would select the owner's. */
    private static final String INVALID_TOKEN = "invalid";

    final LogFile log;
    private final Platform platform;
    private final List<String> command;
    private final File root;
    private final Enrolment enrolment;

    private volatile NodeProcess process;
    private volatile NodeApi api;
    private volatile String consoleToken;
    private volatile String notice = "";
    private volatile String statusText = "";
    /** The token and the site of the requested or running join. */
    private volatile String[] joinRequest;
    private boolean isEnabled;

    /** {@code command} runs {@code kumo app}, and {@code root} is a private directory that is never backed up. */
    NodeLauncher(Platform platform, List<String> command, File root) {
        super("kumo-launcher");
        this.platform = platform;
        this.command = command;
        this.root = root;
        enrolment = new Enrolment(platform, root);
        log = new LogFile(root);
        setDaemon(true);
    }

    /** The node runs only while {@code value} is set. */
    synchronized void setEnabled(boolean value) {
        isEnabled = value;
        if (!value && process != null) {
            process.closeInput();
        }
        notifyAll();
    }

    /** Does nothing during another join, or after a successful one. */
    synchronized void requestJoin(String invitation, String site) {
        if (!isJoining() && !hasJoined()) {
            notice = "Contacting the inviting node.";
            joinRequest = new String[] {new InvitationLink(invitation).token, site.trim()};
            notifyAll();
        }
    }

    boolean isJoining() {
        return joinRequest != null;
    }

    boolean hasJoined() {
        return enrolment.isComplete();
    }

    /** The progress of a join or a merge, or the last failure. */
    String getNotice() {
        return notice;
    }

    /** Returns null while the node does not listen. */
    NodeApi getApi() {
        return api;
    }

    /** Returns the last text of {@code kumo status}, and requests the next. */
    String pollStatus() {
        if (api == null) {
            return "The node is not running.";
        }
        process.sendLine("status");
        return statusText;
    }

    /** It is empty while the node does not listen, since another app could then have its port. */
    String getConsoleToken() {
        NodeApi currentApi = api;
        if (currentApi == null) {
            return "";
        }
        return consoleToken == null || consoleToken.isEmpty() ? currentApi.token : consoleToken;
    }

    /** An empty {@code token} selects the owner's. */
    synchronized void saveConsoleToken(String token) throws IOException {
        enrolment.openConsoleToken().writeText(token);
        consoleToken = token;
    }

    /** While the node does not run, this needs no secret, and ignores {@code firstCheckpoint}. */
    void exportBundle(String firstCheckpoint, OutputStream output) throws IOException, InterruptedException {
        NodeApi currentApi = api;
        if (currentApi != null) {
            currentApi.exportBundle(firstCheckpoint, output);
            return;
        }
        File file = new File(root, "export.kumo");
        Enrolment.deleteTree(file);
        NodeProcess exporter = startProcess(enrolment.memberDirectory, "--export=" + file);
        String[] failure = exporter.readEvent();
        int exitCode = exporter.waitForExit();
        if (exitCode != 0) {
            throw new IOException(failure == null ? "the export ended with exit code " + exitCode : failure[1]);
        }
        try (InputStream input = new FileInputStream(file)) {
            Streams.copyBytes(input, output);
        }
        Enrolment.deleteTree(file);
    }

    @Override public void run() {
        try {
            long delayMs = MIN_RESTART_DELAY_MS;
            while (true) {
                waitForWork();
                long startedAt = System.nanoTime();
                boolean hasJoined = hasJoined();
                runOnce(hasJoined);
                if (hasJoined) {
                    if ((System.nanoTime() - startedAt) / 1_000_000 > MAX_RESTART_DELAY_MS) {
                        delayMs = MIN_RESTART_DELAY_MS;
                    }
                    sleep(delayMs);
                    delayMs = Math.min(2 * delayMs, MAX_RESTART_DELAY_MS);
                }
            }
        } catch (InterruptedException error) {
            setEnabled(false);
        }
    }

    private synchronized void waitForWork() throws InterruptedException {
        while (!isEnabled || !(isJoining() || hasJoined())) {
            wait();
        }
    }

    private void runOnce(boolean hasJoined) throws InterruptedException {
        try {
            if (hasJoined) {
                // The rename that completed the join must be durable before the first write.
                platform.syncDirectory(root);
                loadConsoleToken();
                runProcess(enrolment.memberDirectory, "");
            } else {
                enrolment.prepareJoin(joinRequest[0]);
                runProcess(enrolment.joiningDirectory, "\n" + joinRequest[0], "--join", "--site=" + joinRequest[1]);
                enrolment.completeJoin();
            }
        } catch (IOException | GeneralSecurityException | RuntimeException error) {
            notice = error.getMessage() == null ? error.toString() : error.getMessage();
            log.appendLine(notice);
        } finally {
            if (!hasJoined) {
                joinRequest = null;
            }
        }
    }

    /** An unreadable file locks only the console, until the owner signs in. */
    private synchronized void loadConsoleToken() {
        try {
            consoleToken = enrolment.openConsoleToken().readText();
        } catch (IOException | RuntimeException error) {
            consoleToken = INVALID_TOKEN;
            log.appendLine("the console needs Sign in as the owner: " + error.getMessage());
        }
    }

    private NodeProcess startProcess(File directory, String... options) throws IOException {
        List<String> arguments = new ArrayList<>(command);
        arguments.add("--data-dir=" + new File(directory, "node"));
        arguments.add("--runtime-dir=" + new File(root, "runtime"));
        Collections.addAll(arguments, options);
        ProcessBuilder builder = new ProcessBuilder(arguments);
        builder.environment().put("XDG_STATE_HOME", new File(directory, "state").getPath());
        builder.environment().put("TMPDIR", directory.getPath());
        return new NodeProcess(builder, log);
    }

    /** Sends the secrets and {@code furtherInput} to a new process, and handles its events until it ends. */
    private void runProcess(File directory, String furtherInput, String... options)
            throws IOException, InterruptedException {
        String secrets = enrolment.readSecrets(directory);
        synchronized (this) {
            process = startProcess(directory, options);
            process.sendLine(secrets + furtherInput);
            setEnabled(isEnabled);
        }
        String failure = null;
        int exitCode;
        try {
            for (String[] event = process.readEvent(); event != null; event = process.readEvent()) {
                String text = event[1].replace('\t', '\n');
                if ("failed".equals(event[0])) {
                    failure = text;
                }
                handleEvent(event[0], text, secrets.split(" ")[1]);
            }
        } finally {
            api = null;
            exitCode = process.waitForExit();
            platform.releaseWakeLock();
        }
        if (exitCode != 0) {
            throw new IOException(failure == null ? "the node ended with exit code " + exitCode : failure);
        }
    }

    private void handleEvent(String name, String text, String apiToken) {
        switch (name) {
            case "ready":
                notice = "";
                api = new NodeApi(text, apiToken);
                break;
            case "status":
                statusText = text;
                break;
            case "merging":
                notice = text;
                platform.renewWakeLock();
                break;
            case "idle":
                notice = "";
                platform.releaseWakeLock();
                break;
            case "stopping":
                api = null;
                break;
            case "kept":
                api = null;
                log.appendLine(text);
                break;
            case "erased":
                platform.clearAppData();
                break;
            default:
                break;
        }
    }
}
