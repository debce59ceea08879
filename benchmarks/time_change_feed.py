"""Times the change feed of a running cluster. It needs the Python client.

`alerts` sends rings of bots to the job `bot-ring`, and times each from its follows until a
subscriber on the last node has them all as suspects. `changes` and `accounts` time a subscriber
with that parameter that starts `count` epochs behind.
"""

import argparse
import random
import statistics
import time

import gyre

BOT_COUNT = 500
FOLLOWS_PER_BOT = 12


def time_alerts(urls: list[str], ring_count: int) -> None:
    delays = []
    with (
        gyre.Client(urls[0]) as writer,
        gyre.Client(urls[-1]) as reader,
        writer.create_producer() as producer,
    ):
        feed = reader.subscribe_changes(results="suspects")
        for _ in range(ring_count):
            bots = [random.getrandbits(64) for _ in range(BOT_COUNT)]
            follows = [
                gyre.Follow(bot, bots[index - distance])
                for index, bot in enumerate(bots)
                for distance in range(1, FOLLOWS_PER_BOT + 1)
            ]
            # The ring must arrive at any phase of an epoch.
            time.sleep(random.uniform(0.1, 0.2))
            sent_at, missing_bots = time.monotonic(), set(bots)
            producer.send_atomically(follows)
            while missing_bots:
                rows = next(feed).changes
                missing_bots -= {row.key for row in rows if isinstance(row, gyre.ResultAdded)}
            delays.append(1000 * (time.monotonic() - sent_at))
    deciles = statistics.quantiles(delays, n=10)
    print(f"p50 {deciles[4]:.0f} ms, p90 {deciles[8]:.0f} ms, maximum {max(delays):.0f} ms")


def time_catch_up(urls: list[str], epoch_count: int, reads_changes: bool) -> None:
    with gyre.Client(urls) as client:
        summary = client.get_snapshot().summary
        first_epoch, accounts = summary.epoch - epoch_count, [summary.top_ranks[0].account]
        feed = (
            client.subscribe_changes(first_epoch, min_rank_change=100)
            if reads_changes
            else client.subscribe(first_epoch, accounts=accounts)
        )
        opened_at = time.monotonic()
        next(feed)
        started_at = time.monotonic()
        for _ in range(epoch_count):
            next(feed)
        duration = time.monotonic() - started_at
    print(
        f"first epoch after {started_at - opened_at:.1f} s, "
        f"then {epoch_count / duration:.0f} epochs/s for {duration:.1f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["alerts", "changes", "accounts"])
    parser.add_argument("count", type=int, help="the number of rings or of epochs")
    parser.add_argument("urls", nargs="+")
    arguments = parser.parse_args()
    if arguments.mode == "alerts":
        time_alerts(arguments.urls, arguments.count)
    else:
        time_catch_up(arguments.urls, arguments.count, arguments.mode == "changes")


if __name__ == "__main__":
    main()
