"""Times rank and path queries from random accounts, and the deletion of a popular account.

It uses the cluster at GYRE_URL, whose graph `--followers` changes. Run `gyre bench` beside it.
"""

import argparse
import random
import subprocess
import time
from collections.abc import Callable

import gyre

DELETED_ACCOUNT = 2**64 - 2


def report_times(name: str, count: int, run_query: Callable[[], object]) -> None:
    milliseconds, failure_count = [], 0
    for _ in range(count):
        start_time = time.perf_counter()
        try:
            run_query()
        except gyre.ApiError:
            failure_count += 1
        milliseconds.append(1000 * (time.perf_counter() - start_time))
    milliseconds.sort()
    p50, p99, greatest = (milliseconds[(count - 1) * percent // 100] for percent in (50, 99, 100))
    times = f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, greatest {greatest:.0f} ms"
    print(f"{name}: {times}, {failure_count} of {count} failed", flush=True)


def time_deletion(client: gyre.Client, followers: list[int]) -> None:
    with client.create_producer() as producer:
        for start in range(0, len(followers), 100_000):
            chunk = followers[start : start + 100_000]
            producer.send_all(gyre.Follow(follower, DELETED_ACCOUNT) for follower in chunk)
            client.wait_for_epoch(producer.flush())
        snapshot = client.get_snapshot()
        report_times("rank from it", 5, lambda: snapshot.compute_rank([DELETED_ACCOUNT]))
        report_times("path to it", 5, lambda: snapshot.find_path(followers[0], DELETED_ACCOUNT))
        time.sleep(3)
        start_time = time.perf_counter()
        producer.send_all([gyre.DeleteAccount(DELETED_ACCOUNT)])
        client.wait_for_epoch(producer.flush())
        print(f"deletion with {len(followers)} followers: {time.perf_counter() - start_time:.2f} s")
    assert client.get_snapshot().get_account(DELETED_ACCOUNT).in_degree == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gyre", default="gyre", help="the binary whose commands are timed")
    parser.add_argument("--count", type=int, default=300, help="the queries of each kind")
    parser.add_argument("--followers", type=int, nargs="*", default=[], help="one deletion each")
    options = parser.parse_args()
    with gyre.Client() as client:
        accounts = client.get_snapshot().export_accounts()["account"].tolist()

        def choose_account() -> int:
            return int(random.choice(accounts))

        def run_command(subject: str, account_count: int) -> None:
            ids = [str(choose_account()) for _ in range(account_count)]
            subprocess.run([options.gyre, "query", subject, *ids], check=True, capture_output=True)

        count, get_snapshot = options.count, client.get_snapshot
        report_times("rank", count, lambda: get_snapshot().compute_rank([choose_account()]))
        report_times(
            "path", count, lambda: get_snapshot().find_path(choose_account(), choose_account())
        )
        report_times("gyre query rank", count // 5, lambda: run_command("rank", 1))
        report_times("gyre query path", count // 5, lambda: run_command("path", 2))
        for follower_count in options.followers:
            time_deletion(client, random.sample(accounts, follower_count))


if __name__ == "__main__":
    main()
