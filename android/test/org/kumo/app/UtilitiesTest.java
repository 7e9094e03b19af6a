package org.kumo.app;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.Assert;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;

/** Tests the classes that start no process. */
public final class UtilitiesTest {
    @Rule public final TemporaryFolder directory = new TemporaryFolder();

    @Test public void linkSurvivesLineWrapping() {
        InvitationLink link = new InvitationLink(" kumo://join?site=camp+%C3%A9%261&token=kumo1_a-\r\n\u00a0b_c\n");
        Assert.assertEquals("kumo1_a-b_c", link.token);
        Assert.assertEquals("camp é&1", link.site);
        Assert.assertEquals("kumo1_ab", new InvitationLink("kumo1_a\nb").token);
        Assert.assertEquals("", new InvitationLink("kumo://join?site=%z").site);
    }

    @Test public void everyChangedByteOfASecretFileIsDetected() throws IOException {
        File file = new File(directory.getRoot(), "secret");
        SecretFile secret = new SecretFile(new TestPlatform(directory.getRoot(), call -> { }), file);
        Assert.assertNull(secret.readText());
        secret.writeText("the secret");
        Assert.assertEquals("the secret", secret.readText());
        byte[] bytes = Files.readAllBytes(file.toPath());
        Assert.assertFalse(new String(bytes, "ISO-8859-1").contains("secret"));
        for (int index = 0; index < bytes.length; index++) {
            byte[] changed = bytes.clone();
            changed[index] ^= 1;
            Files.write(file.toPath(), changed);
            Assert.assertThrows(IOException.class, secret::readText);
        }
    }

    @Test public void logKeepsOnlyTheNewestLines() throws IOException {
        LogFile log = new LogFile(directory.getRoot());
        for (int index = 0; index < 500; index++) {
            log.appendLine("x".repeat(1000) + index);
        }
        String text = log.readText();
        Assert.assertTrue(text.endsWith("x499\n") && text.contains("x440\n"));
        Assert.assertTrue(text.length() < 2 * (LogFile.MAX_FILE_BYTES + 1004));
    }

    @Test public void oldWebViewIsReported() {
        Assert.assertTrue(WebViewVersion.describeProblem("Version/4.0 Chrome/104.0.5112.97").contains("version 104"));
        Assert.assertNull(WebViewVersion.describeProblem("Version/4.0 Chrome/105.0.5195.79 Safari/537.36"));
    }
}
