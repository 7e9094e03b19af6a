# shellcheck shell=bash
# The Debian packages of build.sh, check.sh and test.sh, which source this file in the repository's root.

readonly output_directory="$PWD/target/android"
readonly package_root="$output_directory/packages"
readonly android_jar="$package_root/usr/share/java/com.android.android-23.jar"

# Packages that Debian 12 on x86-64 cannot install: the release, architecture, version and SHA-256 of each.
declare -rA pinned_packages=(
    [android-framework-res]="trixie amd64 1:14~beta1-3 2813eeaa722b1fc67d66701ddb6111d4b74f84df20974c220da04b0ef5f4c1c8"
    [musl-dev:arm64]="bookworm arm64 1.2.3-1 55c2ca4bc3041c8ed8ac7dc3ef6080d9551a21650568b2fd7610b59eaf98a4f4"
    [dalvik-exchange]="bullseye amd64 10.0.0+r36-1 8fc128db7c27253d963eb9b33de79b197162a4749d2ba69019b2fd0664cbd7fe"
    [libandroid-23-java]="bullseye amd64 6.0.1+r72-6 8af1b6df556971dda0a6da3536ea526a838e0c363afcdd454213d8bce94793e3"
    [qemu-user]="trixie amd64 1:10.0.13+ds-0+deb13u1 ca6ede739327a20ae5a3498230c8a3a9a072c586e131bc6bcc1201eb1725e336"
)

# Exits with the names of the given packages that are not installed. With INSTALL_PACKAGES=1, installs them instead.
require_packages() {
    local package missing=()
    for package in "$@"; do
        [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
            missing+=("$package")
    done
    ((${#missing[@]})) || return 0
    if [[ -z ${INSTALL_PACKAGES:-} ]]; then
        echo "missing Debian packages; set INSTALL_PACKAGES=1, or run: apt-get install ${missing[*]}" >&2
        exit 1
    fi
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# Unpacks the given pinned packages into $package_root, through an APT state of its own.
# A variable such as BULLSEYE_MIRROR replaces this machine's Debian mirror for one release.
unpack_packages() {
    local state="$output_directory/apt" package release architecture version hash mirror mirror_variable
    local options=(-qq -o "Dir::Etc::SourceList=$state/sources.list" -o Dir::Etc::SourceParts=-
        -o "Dir::State::Lists=$state/lists" -o "Dir::Cache=$state/cache" -o APT::Architectures::=arm64
        -o Dir::State::Status=/dev/null -o Acquire::Check-Valid-Until=false -o "APT::Sandbox::User=$(id -un)")
    for package in "$@"; do
        read -r release architecture version hash <<<"${pinned_packages[$package]}"
        [[ ! -e $package_root/$hash ]] || continue
        rm -rf "$state"
        mkdir -p "$state/lists/partial" "$state/cache" "$package_root"
        # shellcheck disable=SC2016 # APT expands this format.
        mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' 'Release: bookworm' | sed -n 1p)
        mirror_variable=${release^^}_MIRROR
        echo "deb [arch=$architecture] ${!mirror_variable:-$mirror} $release main" >"$state/sources.list"
        apt-get "${options[@]}" update
        (cd "$state" && apt-get "${options[@]}" download "$package=$version" && mv ./*_*.deb package.deb)
        sha256sum --check --quiet <<<"$hash $state/package.deb"
        dpkg-deb --extract "$state/package.deb" "$package_root"
        touch "$package_root/$hash"
    done
    rm -rf "$state"
}

# Compiles the app's classes into the directory $1. Warnings are errors.
compile_app() {
    rm -rf "$1"
    javac -Xlint:all,-options -Werror -source 8 -target 8 -bootclasspath "$android_jar" -d "$1" \
        android/src/org/kumo/app/*.java
}
