package org.kumo.app;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.After;
import org.junit.Assert;
import org.junit.Before;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.rules.Timeout;

/** Tests the launcher with shell scripts in the place of {@code kumo app}. */
public final class NodeLauncherTest {
    private static final String CREATE_IDENTITY = "mkdir -p joining/node; touch joining/node/identity.json; ";
    private static final String SERVE = "echo ready http://127.0.0.1:1; cat >/dev/null; touch stopped";

    @Rule public final TemporaryFolder directory = new TemporaryFolder();
    @Rule public final Timeout timeout = Timeout.seconds(60);
    private final List<String> calls = new CopyOnWriteArrayList<>();
    private TestPlatform platform;
    private NodeLauncher launcher;

    @Before public void createPlatform() {
        platform = new TestPlatform(directory.getRoot(), calls::add);
        startLauncher();
    }

    @After public void stopLauncher() throws InterruptedException {
        launcher.setEnabled(false);
        launcher.interrupt();
        launcher.join();
    }

    @Test public void repeatedJoinKeepsItsKeyAndAnotherInvitationDoesNot() throws Exception {
        Files.writeString(getPath("join"), CREATE_IDENTITY + "echo failed no route; exit 1");
        for (String token : List.of("first", "first", "second")) {
            launcher.requestJoin(token, "camp");
            waitUntil(() -> !launcher.isJoining());
            Assert.assertEquals("no route", launcher.getNotice());
            Assert.assertFalse(launcher.hasJoined());
        }
        List<String> secrets = Files.readAllLines(getPath("inputs"));
        Assert.assertTrue(secrets.get(0).matches("[0-9a-f]{64} [0-9a-f]{64}"));
        Assert.assertEquals(secrets.get(0), secrets.get(1));
        Assert.assertNotEquals(secrets.get(0), secrets.get(2));
    }

    @Test public void killedNodeRestartsWithTheSameSecretsAndNoWakeLock() throws Exception {
        joinAndServe("[ -e killed ] || { touch killed; echo merging text; kill -9 $$; }; " + SERVE);
        Assert.assertEquals(List.of("releaseWakeLock", "renewWakeLock", "releaseWakeLock"), calls);
        Assert.assertEquals(1, Files.readAllLines(getPath("inputs")).stream().distinct().count());
        Assert.assertTrue(launcher.log.readText().contains("exit code 137"));
        launcher.setEnabled(false);
        waitUntil(() -> Files.exists(getPath("stopped")) && launcher.getConsoleToken().isEmpty());
    }

    @Test public void tokenIsWithheldWhileTheNodeRestartsInItsProcess() throws Exception {
        joinAndServe("echo ready url; read -r request; echo 'stopping '; echo merging text; cat >/dev/null");
        launcher.pollStatus();
        waitUntil(() -> calls.contains("renewWakeLock"));
        Assert.assertEquals("", launcher.getConsoleToken());
    }

    @Test public void hostLookupIsAnswered() throws Exception {
        joinAndServe("echo resolve 7 localhost; read -r line; echo $line >answer; " + SERVE);
        Assert.assertTrue(Files.readString(getPath("answer")).matches("(?s)addresses 7 .*127\\.0\\.0\\.1.*"));
    }

    @Test public void consoleTokenSurvivesARestart() throws Exception {
        joinAndServe(SERVE);
        launcher.saveConsoleToken("shared");
        stopLauncher();
        startLauncher();
        waitUntil(() -> launcher.getApi() != null);
        Assert.assertEquals("shared", launcher.getConsoleToken());
        launcher.saveConsoleToken("");
        Assert.assertEquals(launcher.getApi().token, launcher.getConsoleToken());
    }

    @Test public void dataSurvivesAKeystoreFailureAndASecondInvitation() throws Exception {
        joinAndServe(SERVE);
        String token = launcher.getConsoleToken();
        stopLauncher();
        platform.key[0] ^= 1;
        startLauncher();
        launcher.requestJoin("second", "camp");
        waitUntil(() -> launcher.getNotice().startsWith("cannot decrypt"));
        platform.key[0] ^= 1;
        waitUntil(() -> launcher.getApi() != null);
        Assert.assertEquals(token, launcher.getConsoleToken());
        Assert.assertTrue(Files.exists(getPath("member/node/identity.json")));
    }

    @Test public void onlyTheErasedEventClearsTheData() throws Exception {
        joinAndServe("echo kept erased; echo ready url; read -r request; echo 'erased '");
        Assert.assertFalse(calls.contains("clearAppData"));
        launcher.pollStatus();
        waitUntil(() -> calls.contains("clearAppData"));
    }

    private void startLauncher() {
        String script = "cd \"$0\"; read -r secrets; echo $secrets >>inputs; "
            + "case $* in *--join*) . ./join;; *) . ./serve;; esac";
        List<String> command = List.of("sh", "-c", script, directory.getRoot().getPath());
        launcher = new NodeLauncher(platform, command, directory.getRoot());
        launcher.setEnabled(true);
        launcher.start();
    }

    private void joinAndServe(String script) throws Exception {
        Files.writeString(getPath("join"), CREATE_IDENTITY);
        Files.writeString(getPath("serve"), script);
        launcher.requestJoin("token", "camp");
        waitUntil(() -> launcher.getApi() != null);
    }

    private Path getPath(String name) {
        return directory.getRoot().toPath().resolve(name);
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(10);
        }
    }
}
