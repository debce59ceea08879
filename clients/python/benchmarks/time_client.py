"""Times the client against the empty cluster at `GYRE_URL`, and checks the size of each result."""

import argparse
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager

import gyre


@contextmanager
def print_duration(operation: str) -> Iterator[None]:
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    yield
    duration, cpu_time = time.perf_counter() - start_time, time.process_time() - start_cpu_time
    print(f"{operation:<20} {1000 * duration:9.1f} ms, client CPU {1000 * cpu_time:9.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("edge_count", type=int, help="a multiple of 10, at least 200")
    edge_count = parser.parse_args().edge_count
    generator = random.Random(1)
    accounts = [generator.getrandbits(64) for _ in range(edge_count // 10)]
    follows = (
        gyre.Follow(account, accounts[index - distance])
        for index, account in enumerate(accounts)
        for distance in generator.sample(range(1, len(accounts)), 10)
    )
    import pandas  # noqa: F401 - keeps the import time out of the first export

    with gyre.Client() as client, client.create_producer() as producer:
        client.wait_for_epoch(0)
        with print_duration("send_all and flush"):
            producer.send(gyre.AddSeed(accounts[0]))
            producer.send_all(follows)
            receipt = producer.flush()
        with print_duration("wait_for_epoch"):
            snapshot = client.wait_for_epoch(receipt)
        with print_duration("get_account"):
            assert snapshot.get_account(accounts[0]).out_degree == 10
        with print_duration("get_accounts"):
            assert len(snapshot.get_accounts(accounts)) == len(accounts)
        with print_duration("iter_members"):
            assert len(set(snapshot.iter_members(accounts[0]))) == len(accounts)
        with print_duration("export_accounts"):
            assert len(snapshot.export_accounts()) == len(accounts)
        with print_duration("export_edges"):
            assert len(snapshot.export_edges()) == edge_count
        with print_duration("iter_events"):
            assert sum(1 for _ in client.iter_events()) == edge_count + 1


if __name__ == "__main__":
    main()
