#!/usr/bin/env bash
# Usage: fuzz/run.sh [SECONDS [DECODER...]]. Fuzzes the decoders in parallel; needs cargo-fuzz.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:-60}
decoders=("${@:2}")
if ((${#decoders[@]} == 0)); then
    mapfile -t decoders < <(sed -n 's/^    ("\([a-z-]*\)", .*/\1/p' src/main.rs)
fi

# Without a sanitizer, stable Rust is enough.
cargo fuzz build --fuzz-dir . --sanitizer none --codegen-units 16 --target-dir target
fuzzer=target/$(rustc --print host-tuple)/release/decoders
mkdir -p artifacts

pids=()
for decoder in "${decoders[@]}"; do
    mkdir -p "corpus/$decoder"
    DECODER=$decoder SEED_DIRECTORY=corpus/$decoder RAYON_NUM_THREADS=1 "$fuzzer" "corpus/$decoder" -max_total_time="$seconds" \
        -max_len=2048 -len_control=0 -use_value_profile=1 -timeout=10 -rss_limit_mb=1024 \
        -artifact_prefix="artifacts/$decoder-" 2>"artifacts/$decoder.log" &
    pids+=($!)
done
status=0
for index in "${!pids[@]}"; do
    wait "${pids[index]}" || status=1
    echo "${decoders[index]}: $(tail -n 2 "artifacts/${decoders[index]}.log" | tr '\n\t' '  ')"
done
exit "$status"
