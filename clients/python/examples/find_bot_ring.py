"""Adds a bot ring to a synthetic network, gets an alert from the cluster, and removes the ring.

Run `bot-ring up` with a new data directory, then this script. `GYRE_URL` selects another cluster.

The bots follow each other to inflate their follower counts, and follow popular accounts to join
the main community. But rank flows only from the trusted seeds, and few real accounts follow a bot.
The example job `bot-ring` publishes such accounts as `suspects`; this script reads their changes.
"""

import random
import time
from collections import Counter
from collections.abc import Iterator

import gyre

USER_COUNT = 5000
BOT_COUNT = 60
SEED_COUNT = 20
MIN_RING_SIZE = 10


def generate_network(users: list[int], generator: random.Random) -> Iterator[gyre.Event]:
    """Yields a network in which the first `users` are the most popular."""
    yield from map(gyre.AddSeed, generator.sample(users, SEED_COUNT))
    for user in users:
        for _ in range(15):
            yield gyre.Follow(user, users[int(len(users) * generator.random() ** 2)])
        yield gyre.Message(user, [generator.choice(["music", "rust", "football", "cooking"])])


def generate_ring(
    bots: list[int], users: list[int], generator: random.Random
) -> Iterator[gyre.Event]:
    """Yields the activity of `bots`, of which three gain a real follower."""
    for bot in bots:
        for target in generator.sample(bots, 25) + generator.sample(users[:100], 10):
            yield gyre.Follow(bot, target)
        yield gyre.Message(bot, ["free-coins"])
    for bot in bots[:3]:
        yield gyre.Follow(generator.choice(users), bot)


def wait_for_alert(feed: Iterator[gyre.EpochChanges]) -> tuple[int, set[int]]:
    """Returns the first epoch that adds many suspects, and those accounts."""
    while True:
        epoch = next(feed)
        suspects = {int(row.key) for row in epoch.changes if isinstance(row, gyre.ResultAdded)}
        if len(suspects) >= MIN_RING_SIZE:
            return epoch.epoch, suspects


def find_ring(snapshot: gyre.Snapshot, suspects: set[int]) -> set[int]:
    """Returns the accounts whose followers are mostly `suspects`, whatever their own rank."""
    counts = Counter(target for account in suspects for target in snapshot.iter_following(account))
    rows = snapshot.get_accounts(counts)
    return {row.account for row in rows if counts[row.account] > row.in_degree / 2}


def remove_ring(client: gyre.Client, snapshot: gyre.Snapshot, ring: set[int]) -> None:
    """Removes the edges between the `ring` and other accounts, and prints its community's size."""
    with client.create_producer() as producer:
        for bot in ring:
            targets, sources = snapshot.iter_following(bot), snapshot.iter_followers(bot)
            producer.send_all(gyre.Unfollow(bot, target) for target in set(targets) - ring)
            producer.send_all(gyre.Unfollow(source, bot) for source in set(sources) - ring)
        for state in (snapshot, client.wait_for_epoch(producer.flush())):
            size = state.get_community(min(ring)).size
            print(f"Epoch {state.epoch}: its community has {size} accounts")


def main() -> None:
    generator = random.Random(1)
    accounts = [generator.getrandbits(64) for _ in range(USER_COUNT + BOT_COUNT)]
    users, bots = accounts[:USER_COUNT], accounts[USER_COUNT:]
    with gyre.Client() as client, client.create_producer() as producer:
        producer.send_all(generate_network(users, generator))
        snapshot = client.wait_for_epoch(producer.flush())
        print(f"Epoch {snapshot.epoch} has {snapshot.summary.edge_count} edges")

        feed = client.subscribe_changes(snapshot.epoch + 1, results="suspects")
        ring_events = list(generate_ring(bots, users, generator))
        sent_at = time.monotonic()
        producer.send_atomically(ring_events)
        epoch, suspects = wait_for_alert(feed)
        delay = time.monotonic() - sent_at
        print(f"Epoch {epoch} has {len(suspects)} new suspects, after {1000 * delay:.0f} ms")

        snapshot = client.get_snapshot(epoch)
        ring = find_ring(snapshot, suspects)
        print(
            f"Found {len(ring.intersection(bots))} of {len(bots)} bots, "
            f"with {len(ring.difference(bots))} false positives"
        )
        remove_ring(client, snapshot, ring)


if __name__ == "__main__":
    main()
