package org.kumo.app;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Scanner;

/** Lets test.py call a launcher. Its arguments are the app's directory, and the command that runs {@code kumo app}. */
final class Harness {
    private static final StringBuffer CALLS = new StringBuffer();

    private Harness() { }

    public static void main(String[] arguments) {
        File root = new File(arguments[0]);
        Platform platform = new TestPlatform(root, call -> CALLS.append(call + " "));
        NodeLauncher launcher = new NodeLauncher(platform, List.of(arguments).subList(1, arguments.length), root);
        launcher.setEnabled(true);
        launcher.start();
        for (Scanner input = new Scanner(System.in); input.hasNextLine();) {
            try {
                System.out.println(runCommand(launcher, input.nextLine().split("\t")).replace('\n', '\t'));
            } catch (IOException | InterruptedException error) {
                System.out.println("failed " + error.getMessage().trim());
            }
        }
    }

    private static String runCommand(NodeLauncher launcher, String[] words) throws IOException, InterruptedException {
        NodeApi api = launcher.getApi();
        switch (words[0]) {
            case "join":
                launcher.requestJoin(words[1], new InvitationLink(words[1]).site);
                return "";
            case "api":
                return api == null ? "" : api.url + " " + launcher.getConsoleToken();
            case "notice":
                return launcher.isJoining() ? "" : launcher.getNotice();
            case "status":
                return launcher.pollStatus();
            case "calls":
                return CALLS.toString();
            case "export":
                try (OutputStream output = new FileOutputStream(words[1])) {
                    launcher.exportBundle("", output);
                    return "";
                }
            case "import":
                try (InputStream input = new FileInputStream(words[1])) {
                    return api.importBundle(input);
                }
            default:
                throw new IllegalArgumentException("unknown command " + words[0]);
        }
    }
}
