"""Plants a bot ring in a synthetic network, finds it from Gyre's results alone, and removes it.

Run `gyre up` with a new data directory, and then this script. `GYRE_URL` selects another cluster.

The bots follow each other to inflate their follower counts, and follow popular accounts to join
the main community. But rank flows only from the trusted seeds, and few real accounts follow a bot,
so a bot has many followers and almost no rank.
"""

import random
from collections import Counter
from collections.abc import Iterator

import gyre

USER_COUNT = 5000
BOT_COUNT = 60
SEED_COUNT = 20
MIN_FOLLOWER_COUNT = 10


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


def find_ring(snapshot: gyre.Snapshot) -> set[int]:
    """Returns the accounts with many low-ranked followers that are mostly suspects too."""
    accounts = snapshot.export_accounts().set_index("account")
    accounts["follower_count"] = snapshot.export_edges()["target"].value_counts()
    accounts = accounts[accounts["follower_count"] >= MIN_FOLLOWER_COUNT]
    rank_per_follower = accounts["rank"] / accounts["follower_count"]
    suspects = set(accounts.index[rank_per_follower < rank_per_follower.median() / 3].tolist())
    print(
        f"{len(suspects)} of {len(accounts)} well-followed accounts have little rank per follower"
    )
    return {
        row.account
        for row in snapshot.get_accounts(suspects)
        if len(suspects.intersection(snapshot.iter_followers(row.account))) > row.in_degree / 2
    }


def print_evidence(client: gyre.Client, ring: set[int], epoch: int) -> None:
    """Prints when the `ring` appeared and what it posted, from the saved events up to `epoch`."""
    history = [saved for saved in client.iter_events(to_epoch=epoch) if saved.event.source in ring]
    topics = Counter(
        topic
        for saved in history
        if isinstance(saved.event, gyre.Message)
        for topic in saved.event.topics
    )
    print(f"The ring appeared in epoch {history[0].epoch} and posted {dict(topics)!r}")


def remove_ring(client: gyre.Client, snapshot: gyre.Snapshot, ring: set[int]) -> None:
    """Removes the edges between the `ring` and other accounts, and watches it become isolated."""
    edges = snapshot.export_edges()
    crossing_edges = edges[edges["source"].isin(ring) != edges["target"].isin(ring)]
    with client.create_producer() as producer:
        producer.send_all(map(gyre.Unfollow, crossing_edges["source"], crossing_edges["target"]))
        receipt = producer.flush()
    for summary in client.subscribe(snapshot.epoch, communities=[min(ring)]):
        if summary.epoch in (snapshot.epoch, receipt.epoch):
            print(
                f"Epoch {summary.epoch}: its community has {summary.communities[0].size} accounts"
            )
        if summary.epoch == receipt.epoch:
            return


def main() -> None:
    generator = random.Random(1)
    accounts = [generator.getrandbits(64) for _ in range(USER_COUNT + BOT_COUNT)]
    users, bots = accounts[:USER_COUNT], accounts[USER_COUNT:]
    with gyre.Client() as client:
        with client.create_producer() as producer:
            producer.send_all(generate_network(users, generator))
            producer.send_all(generate_ring(bots, users, generator))
            snapshot = client.wait_for_epoch(producer.flush())
        print(f"Epoch {snapshot.epoch} has {snapshot.summary.edge_count} edges")

        ring = find_ring(snapshot)
        print(
            f"Found {len(ring.intersection(bots))} of {len(bots)} bots, "
            f"with {len(ring.difference(bots))} false positives"
        )
        if ring:
            print_evidence(client, ring, snapshot.epoch)
            remove_ring(client, snapshot, ring)


if __name__ == "__main__":
    main()
