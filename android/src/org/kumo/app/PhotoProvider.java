package org.kumo.app;

import android.content.ContentProvider;
import android.content.ContentValues;
import android.content.Context;
import android.database.Cursor;
import android.database.MatrixCursor;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.provider.OpenableColumns;
import java.io.File;
import java.io.FileNotFoundException;
import java.util.UUID;

/** Passes a photograph from the camera app to the console through the app's private cache, which the erasure clears. */
public final class PhotoProvider extends ContentProvider {
    private static final String URI_PREFIX = "content://org.kumo.app.photos/";
    private static final String FILE_NAME = "photo.jpg";

    /** The only URI that opens the file, so that an earlier grant gives no access to a later photograph. */
    private static volatile Uri currentUri;

    /** Deletes the previous photograph, and returns the URI of the next. */
    static Uri createPhoto(Context context) {
        deletePhoto(context);
        currentUri = Uri.parse(URI_PREFIX + UUID.randomUUID() + ".jpg");
        return currentUri;
    }

    static void deletePhoto(Context context) {
        currentUri = null;
        getFile(context).delete();
    }

    private static File getFile(Context context) {
        return new File(context.getCacheDir(), FILE_NAME);
    }

    /** Deletes what a killed process has left. */
    @Override public boolean onCreate() {
        deletePhoto(getContext());
        return true;
    }

    @Override public ParcelFileDescriptor openFile(Uri uri, String mode) throws FileNotFoundException {
        if (!uri.equals(currentUri)) {
            throw new FileNotFoundException(uri + " is not the current photograph");
        }
        return ParcelFileDescriptor.open(getFile(getContext()), ParcelFileDescriptor.parseMode(mode));
    }

    @Override public String getType(Uri uri) {
        return "image/jpeg";
    }

    @Override public Cursor query(Uri uri, String[] columns, String selection, String[] arguments, String order) {
        MatrixCursor cursor = new MatrixCursor(
            columns == null ? new String[] {OpenableColumns.DISPLAY_NAME, OpenableColumns.SIZE} : columns);
        if (uri.equals(currentUri)) {
            cursor.newRow()
                .add(OpenableColumns.DISPLAY_NAME, FILE_NAME)
                .add(OpenableColumns.SIZE, getFile(getContext()).length());
        }
        return cursor;
    }

    @Override public Uri insert(Uri uri, ContentValues values) {
        return null;
    }

    @Override public int update(Uri uri, ContentValues values, String selection, String[] arguments) {
        return 0;
    }

    @Override public int delete(Uri uri, String selection, String[] arguments) {
        return 0;
    }
}
