package org.kumo.app;

import java.io.UnsupportedEncodingException;
import java.net.URLDecoder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An invitation's token and proposed site, from a bare token or a {@code kumo://join} link. */
final class InvitationLink {
    final String token;
    final String site;

    /** Ignores whitespace, which chat programs insert into long lines. The node validates the token. */
    InvitationLink(String text) {
        String compactText = text.replaceAll("[\\s\\p{Z}]", "");
        boolean isLink = compactText.startsWith("kumo://join?");
        token = isLink ? findParameter(compactText, "token") : compactText;
        site = isLink ? decodeParameter(findParameter(compactText, "site")) : "";
    }

    private static String findParameter(String link, String name) {
        Matcher matcher = Pattern.compile("[?&]" + name + "=([^&]*)").matcher(link);
        return matcher.find() ? matcher.group(1) : "";
    }

    private static String decodeParameter(String value) {
        try {
            return URLDecoder.decode(value, "UTF-8");
        } catch (IllegalArgumentException | UnsupportedEncodingException error) {
            return "";
        }
    }
}
