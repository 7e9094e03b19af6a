package org.kumo.app;

import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Locale;

/**
 * The directory and secrets of this tablet's member.
 *
 * <p>A join works in {@code joining/}, which never has a write, and then renames it to {@code member/}. The attempts
 * with other tokens wait in {@code interrupted/}. Only those two are ever deleted here.
 */
final class Enrolment {
    final File joiningDirectory;
    final File memberDirectory;
    private final File interruptedDirectory;
    private final Platform platform;

    Enrolment(Platform platform, File root) {
        this.platform = platform;
        joiningDirectory = new File(root, "joining");
        memberDirectory = new File(root, "member");
        interruptedDirectory = new File(root, "interrupted");
    }

    boolean isComplete() {
        return memberDirectory.exists();
    }

    /** Keeps the key of an earlier attempt with {@code token}, because an invitation enrols only one key. */
    void prepareJoin(String token) throws IOException, GeneralSecurityException {
        if (isComplete()) {
            throw new IOException("this tablet has joined a database already");
        }
        platform.getWrappingKey(true);
        String previousToken = findJoinToken(joiningDirectory);
        if (token.equals(previousToken)) {
            return;
        }
        // The new token may be mistyped, so the earlier key is kept until a join completes.
        if (previousToken != null) {
            interruptedDirectory.mkdirs();
            renameDirectory(joiningDirectory, new File(interruptedDirectory, generateSecret()));
        }
        deleteTree(joiningDirectory);
        File[] attempts = interruptedDirectory.listFiles();
        for (File attempt : attempts == null ? new File[0] : attempts) {
            if (token.equals(findJoinToken(attempt))) {
                renameDirectory(attempt, joiningDirectory);
                return;
            }
        }
        if (!joiningDirectory.mkdirs()) {
            throw new IOException("cannot create " + joiningDirectory);
        }
        openSecrets(joiningDirectory).writeText(generateSecret() + " " + generateSecret());
        openInvitation(joiningDirectory).writeText(token);
    }

    void completeJoin() throws IOException {
        deleteTree(interruptedDirectory);
        renameDirectory(joiningDirectory, memberDirectory);
    }

    /** Returns the token of the attempt in {@code directory}, or null if that has no usable key. */
    private String findJoinToken(File directory) {
        try {
            return new File(directory, "node/identity.json").exists() ? openInvitation(directory).readText() : null;
        } catch (IOException error) {
            // The Keystore has lost the key that also encrypts this attempt's secrets.
            return null;
        }
    }

    private SecretFile openInvitation(File directory) {
        return new SecretFile(platform, new File(directory, "invitation"));
    }

    private static void renameDirectory(File source, File target) throws IOException {
        if (!source.renameTo(target)) {
            throw new IOException("cannot rename " + source + " to " + target);
        }
    }

    /** Returns the secret key, a space and the API token of the node in {@code directory}. */
    String readSecrets(File directory) throws IOException {
        String text = openSecrets(directory).readText();
        if (text == null) {
            throw new IOException(directory + " has no secrets");
        }
        return text;
    }

    /** The file with the token that the console has chosen instead of the owner's. */
    SecretFile openConsoleToken() {
        return new SecretFile(platform, new File(memberDirectory, "console-token"));
    }

    static void deleteTree(File file) throws IOException {
        File[] children = file.listFiles();
        for (File child : children == null ? new File[0] : children) {
            deleteTree(child);
        }
        if (!file.delete() && file.exists()) {
            throw new IOException("cannot delete " + file);
        }
    }

    private SecretFile openSecrets(File directory) {
        return new SecretFile(platform, new File(directory, "secrets"));
    }

    private static String generateSecret() {
        return String.format(Locale.ROOT, "%064x", new BigInteger(256, new SecureRandom()));
    }
}
