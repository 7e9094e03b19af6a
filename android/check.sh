#!/usr/bin/env bash
# Lints the app, and tests its logic on a JVM. It builds no Rust.
#
# INSTALL_PACKAGES=1 installs missing packages instead of naming them.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=android/packages.sh
source android/packages.sh

require_packages checkstyle junit4 openjdk-17-jdk-headless shellcheck
unpack_packages libandroid-23-java
shellcheck -x android/*.sh
checkstyle -c android/checkstyle.xml android/src android/test
readonly classes="$output_directory/test-classes"
compile_app "$classes"
javac -Xlint:all,-path -Werror -encoding UTF-8 -cp "$classes:/usr/share/java/junit4.jar" -d "$classes" android/test/org/kumo/app/*.java
java -cp "$classes:/usr/share/java/junit4.jar" org.junit.runner.JUnitCore org.kumo.app.{ManifestTest,NodeLauncherTest,UtilitiesTest}
