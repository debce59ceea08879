#!/usr/bin/env bash
# Builds gyre-VERSION-TARGET.tar.gz and its checksum in OUTPUT_DIRECTORY, and prints the archive's path.
#
# Usage: scripts/build-release-archive.sh [OUTPUT_DIRECTORY]
# If GYRE_BINARY is set, that binary is packaged instead of a new release build.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=$(realpath -m "${1:-$repository/target/dist}")
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

binary=${GYRE_BINARY:-}
if [[ -z $binary ]]; then
    cargo install --locked --path "$repository/crates/gyre" --root "$staging_directory" >&2
    binary=$staging_directory/bin/gyre
fi

name=gyre-$("$binary" --version | cut -d' ' -f2)-$(rustc --print host-tuple)
root=$staging_directory/$name
install -D "$binary" "$root/bin/gyre"
mkdir "$root/completions"
"$root/bin/gyre" completions bash >"$root/completions/gyre.bash"
"$root/bin/gyre" completions zsh >"$root/completions/_gyre"
"$root/bin/gyre" completions fish >"$root/completions/gyre.fish"
cp -r "$repository"/{README.md,CHANGELOG.md,LICENSE,deploy,docs} "$root"

mkdir -p "$output_directory"
cd "$output_directory"
tar --create --gzip --sort=name --owner=0 --group=0 --file "$name.tar.gz" -C "$staging_directory" "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
