package org.kumo.app;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;
import java.nio.charset.StandardCharsets;

/** Streams bundles between the running node and documents, which the node cannot open itself. */
final class NodeApi {
    final String url;
    final String token;

    NodeApi(String url, String token) {
        this.url = url;
        this.token = token;
    }

    /** {@code firstCheckpoint} is the receiver's checkpoint count, or empty for all that the node has. */
    void exportBundle(String firstCheckpoint, OutputStream output) throws IOException {
        if (!firstCheckpoint.matches("[0-9]*")) {
            throw new IOException("the checkpoint count is \"" + firstCheckpoint + "\"; expected digits");
        }
        String query = firstCheckpoint.isEmpty() ? "" : "?from_checkpoint=" + firstCheckpoint;
        try (InputStream input = openResponse(openConnection("/v1/bundle" + query))) {
            Streams.copyBytes(input, output);
        }
    }

    /** Returns the node's JSON summary. */
    String importBundle(InputStream input) throws IOException {
        HttpURLConnection connection = openConnection("/v1/bundle");
        connection.setRequestProperty("Content-Type", "application/octet-stream");
        connection.setDoOutput(true);
        connection.setChunkedStreamingMode(0);
        try (OutputStream output = connection.getOutputStream()) {
            Streams.copyBytes(input, output);
        }
        return new String(Streams.readBytes(openResponse(connection)), StandardCharsets.UTF_8);
    }

    private HttpURLConnection openConnection(String path) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) new URL(url + path).openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        connection.setRequestProperty("Connection", "close");
        return connection;
    }

    /** The message of a refusal's exception is the node's JSON error. */
    private static InputStream openResponse(HttpURLConnection connection) throws IOException {
        int statusCode = connection.getResponseCode();
        if (statusCode == HttpURLConnection.HTTP_OK) {
            return connection.getInputStream();
        }
        InputStream body = connection.getErrorStream();
        throw new IOException(
            body == null ? "HTTP status " + statusCode : new String(Streams.readBytes(body), StandardCharsets.UTF_8));
    }
}
