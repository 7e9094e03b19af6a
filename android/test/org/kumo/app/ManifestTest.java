package org.kumo.app;

import java.io.File;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.Assert;
import org.junit.Test;

/** Checks the declarations that keep the app's data on the tablet. It runs in the repository's root. */
public final class ManifestTest {
    private static final String MANIFEST = "android/AndroidManifest.xml";

    @Test public void noTransferOrBackupHasTheData() throws Exception {
        String rules = evaluatePath(MANIFEST, "//application/@dataExtractionRules");
        Assert.assertTrue(rules, rules.startsWith("@xml/"));
        for (String mode : List.of("cloud-backup", "device-transfer")) {
            String path = "//" + mode + "/exclude[@domain='root']/@path";
            Assert.assertEquals(".", evaluatePath("android/res/" + rules.substring(1) + ".xml", path));
        }
    }

    @Test public void photographsHaveAPrivateProvider() throws Exception {
        Assert.assertEquals("false", evaluatePath(MANIFEST, "//provider[@name='.PhotoProvider']/@exported"));
    }

    @Test public void displaySettingsDoNotRecreateTheConsole() throws Exception {
        String changes = evaluatePath(MANIFEST, "//activity[@name='.ConsoleActivity']/@configChanges");
        Assert.assertTrue(
            List.of(changes.split("\\|")).containsAll(List.of("density", "fontScale", "layoutDirection", "locale")));
    }

    private static String evaluatePath(String file, String path) throws Exception {
        return XPathFactory.newInstance().newXPath()
            .evaluate(path, DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new File(file)));
    }
}
