#!/usr/bin/env bash
# Checks, outside the checkout, that Gyre installs from a git URL, that the release archive runs the
# social job, and that the tutorial works as written.
#
# To stay cheap, it compiles Gyre's crates without optimization, and reuses the other crates from the
# checkout's dev profile.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
CARGO_BUILD_BUILD_DIR=$(realpath -m "${CARGO_TARGET_DIR:-$repository/target}")
export CARGO_BUILD_BUILD_DIR
unset CARGO_TARGET_DIR
work_directory=$(mktemp -d)
cd "$work_directory"
touch started

# Cargo takes git checkouts for immutable, so a later run would install this run's crates again.
remove_artifacts() {
    find "$CARGO_BUILD_BUILD_DIR"/debug/{.fingerprint,deps} -mindepth 1 -maxdepth 1 -newer "$work_directory/started" \
        \( -name '*gyre*' -o -name 'routes*' \) -exec rm -rf {} +
    rm -rf "$work_directory"
}
trap remove_artifacts EXIT

# A new repository has the uncommitted changes too, and is never a shallow clone.
git init --quiet source
git -C "$repository" ls-files -z | tar -C "$repository" --create --null --files-from - | tar -C source --extract
git -C source add --all
git -C source -c user.name=check -c user.email=check@localhost commit --quiet --message Snapshot
export GYRE_GIT_URL=file://$work_directory/source

mkdir .cargo
{
    printf '[profile.dev]\ndebug = false\nincremental = false\n'
    printf '[profile.dev.package."*"]\nopt-level = 2\ndebug = false\n'
    for crate in source/crates/*; do
        printf '[profile.dev.package.%s]\nopt-level = 0\n' "${crate##*/}"
    done
} >.cargo/config.toml

cargo install --locked --git "$GYRE_GIT_URL" gyre --debug --config .cargo/config.toml --root installed --quiet
archive=$(GYRE_BINARY=installed/bin/gyre "$repository/scripts/build-release-archive.sh" dist)
(cd dist && sha256sum --check --quiet ./*.sha256)
tar --extract --file "$archive"

PATH=$(realpath gyre-*/bin):$PATH "$repository/scripts/run_transcript.py" "$repository/docs/install.md"
"$repository/scripts/run_transcript.py" "$repository/docs/tutorial.md" --lock-file source/Cargo.lock
