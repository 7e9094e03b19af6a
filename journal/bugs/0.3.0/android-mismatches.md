# The Android app differed from its documentation

A model tester found these by reading release 0.3.0. **No fix has run on a device or in an emulator.** They compile, and `aapt2` links the manifest.

| Mismatch | Result | Test |
| --- | --- | --- |
| `allowBackup="false"` does not stop a transfer to another device, which would copy the console's web storage. | `dataExtractionRules` exclude everything. The build needs Android 14's framework resources for that attribute, so it pins them. | `ManifestTest` |
| Waybill photographs went to the shared gallery. | A private provider keeps the last one in the app's cache. | `ManifestTest`, for the declaration only |
| The console sent its token to the API's port while the node restarted in its process. | The node sends `stopping` before it releases the port, and the launcher withholds the token. | `tokenIsWithheldWhileTheNodeRestartsInItsProcess`, `the_app_is_told_before_the_node_releases_its_port` |
| A change of density, font size or language discarded the open form. | The activities handle those changes. | `ManifestTest` |
| One space in the sign-in form selected the owner's token. | The console stores no blank token. | With the console's fixes |
| A crash of the WebView's renderer ends the app's process. | Unchanged: saved writes survive, and the service restarts. The callback needs a class after API level 23. | None |
| The task manager's Stop button ends the node until the app is opened or the tablet reboots. | Unchanged, and documented. It loses no data. | None |
| A rebooted tablet is not erased before its first unlock. | Unchanged, and documented. Android keeps its files and its key encrypted until then. | None |
