"""Readers that reach another cluster at the address of their first one."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
from support import find_free_port, run_gyre

import gyre


def test_readers_fail_in_another_history_but_not_after_a_restart(tmp_path: Path) -> None:
    port = find_free_port()
    (tmp_path / "job.toml").write_text("[epochs]\ninterval_ms = 0\n")
    arguments = f"up --nodes 1 --workers-per-node 1 --port {port} --job job.toml --data-dir data"
    with (
        gyre.Client(f"127.0.0.1:{port}") as client,
        gyre.Client(f"127.0.0.1:{port}") as writing_client,
    ):
        summaries, changes = client.subscribe(0), client.subscribe_changes(0)
        with run_gyre(tmp_path, arguments):
            snapshot = client.wait_for_epoch(0)
            assert next(summaries).epoch == next(changes).epoch == 0
        with run_gyre(tmp_path, arguments):
            client.seal_epoch(1)
            assert next(summaries).epoch == next(changes).epoch == 1
            assert snapshot.get_seeds() == []
            with writing_client.create_producer() as producer:
                producer.send(gyre.Follow(1, 2))
                receipt = producer.flush()
        shutil.rmtree(tmp_path / "data")
        with run_gyre(tmp_path, arguments):
            with gyre.Client(f"127.0.0.1:{port}") as new_client:
                new_client.wait_for_epoch(0)
                assert [new_client.seal_epoch(), new_client.seal_epoch()] == [1, 2]
                assert next(new_client.subscribe(2)).epoch == 2
            reads: list[Callable[[], object]] = [
                summaries.__next__,
                changes.__next__,
                snapshot.get_seeds,
                client.get_snapshot,
                client.subscribe_changes(2).__next__,
                client.iter_events(0, 1).__next__,
                lambda: client.get_changes(1),
                lambda: writing_client.wait_for_epoch(receipt),
            ]
            for read in reads:
                with pytest.raises(gyre.HistoryChangedError):
                    read()
            assert client.get_status().nodes
