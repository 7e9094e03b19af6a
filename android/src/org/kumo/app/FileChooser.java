package org.kumo.app;

import android.content.ClipData;
import android.content.Intent;
import android.net.Uri;
import android.provider.MediaStore;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebView;
import java.util.Arrays;

/** Serves the console's file inputs, with the camera for images and the document picker for the others. */
final class FileChooser extends WebChromeClient {
    static final int DOCUMENT_REQUEST = 3;
    static final int PHOTO_REQUEST = 4;

    private final BaseActivity activity;
    private ValueCallback<Uri[]> pendingCallback;
    private Uri photo;

    FileChooser(BaseActivity activity) {
        this.activity = activity;
    }

    @Override public boolean onShowFileChooser(WebView view, ValueCallback<Uri[]> callback, FileChooserParams input) {
        boolean isImage = Arrays.asList(input.getAcceptTypes()).contains("image/*");
        boolean isOpen = isImage && openCamera() || activity.chooseDocument(DOCUMENT_REQUEST);
        pendingCallback = isOpen ? callback : null;
        return isOpen;
    }

    void handleResult(int requestCode, boolean isChosen, Intent data) {
        if (pendingCallback != null) {
            pendingCallback.onReceiveValue(
                isChosen ? new Uri[] {requestCode == PHOTO_REQUEST ? photo : data.getData()} : null);
            pendingCallback = null;
        }
    }

    void deletePhoto() {
        PhotoProvider.deletePhoto(activity);
        photo = null;
    }

    private boolean openCamera() {
        photo = PhotoProvider.createPhoto(activity);
        Intent intent = new Intent(MediaStore.ACTION_IMAGE_CAPTURE).putExtra(MediaStore.EXTRA_OUTPUT, photo);
        intent.setClipData(ClipData.newRawUri("", photo));
        intent.addFlags(Intent.FLAG_GRANT_READ_URI_PERMISSION | Intent.FLAG_GRANT_WRITE_URI_PERMISSION);
        return activity.openActivity(intent, PHOTO_REQUEST);
    }
}
