<?xml version="1.0" encoding="utf-8"?>
<vector xmlns:android="http://schemas.android.com/apk/res/android"
    android:width="48dp" android:height="48dp" android:viewportWidth="48" android:viewportHeight="48">
  <path android:fillColor="#1d4f91" android:pathData="M0,0h48v48h-48z"/>
  <path android:strokeColor="#ffffff" android:strokeWidth="4" android:pathData="M18,11v26M31,19l-12,9l12,9"/>
</vector>
