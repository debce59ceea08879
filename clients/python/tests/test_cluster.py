"""Tests that need a cluster of their own."""

import os
import runpy
import signal
import socket
import subprocess
import time
from itertools import islice
from pathlib import Path

import pytest
from support import GYRE_BINARY, find_free_port, run_cluster, run_gyre

import gyre

BOT_RING_BINARY = GYRE_BINARY.with_name("bot-ring")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "stop"])
def test_node_failure_loses_and_repeats_nothing(timed_urls: list[str], signal_number: int) -> None:
    events = [gyre.Follow(source, source // 2) for source in range(1, 20_001)]
    with gyre.Client(timed_urls, request_timeout=3) as client:
        status = client.get_status()
        pid = status.nodes[status.node].pid
        assert pid is not None
        subscription = client.subscribe(0)
        summaries = list(islice(subscription, 2))
        try:
            with client.create_producer(batch_bytes=20_000) as producer:
                producer.send_all(events[:10_000])
                os.kill(pid, signal_number)
                producer.send_all(events[10_000:])
                last_epoch = client.wait_for_epoch(producer.flush()).epoch
            summaries += islice(subscription, last_epoch - 1)
            assert client.get_status().node != status.node
            assert [summary.epoch for summary in summaries] == list(range(last_epoch + 1))
            assert sum(summary.event_count for summary in summaries) == len(events)
            assert [saved.event for saved in client.iter_events()] == events
        finally:
            if signal_number == signal.SIGSTOP:
                os.kill(pid, signal.SIGKILL)


def test_subscription_labels_estimates(timed_urls: list[str]) -> None:
    estimate_types: set[type] = set()
    deadline = time.monotonic() + 60
    with gyre.Client(timed_urls) as client, client.create_producer() as producer:
        producer.send(gyre.AddSeed(0))
        complete_epoch = -1
        for result in client.subscribe(provisional=True):
            if isinstance(result, gyre.Summary):
                complete_epoch = result.epoch
                producer.send_all(
                    gyre.Follow(0, 100 * result.epoch + index) for index in range(100)
                )
            else:
                assert result.epoch > complete_epoch
                estimate_types.add(type(result))
            if len(estimate_types) == 2 or time.monotonic() > deadline:
                break
    assert estimate_types == {gyre.RankEstimate, gyre.CommunitiesEstimate}


def test_old_epoch_is_rebuilt(tmp_path: Path) -> None:
    with run_cluster(tmp_path, interval_ms=5) as urls, gyre.Client(urls) as client:
        with client.create_producer() as producer:
            producer.send(gyre.Follow(1, 2))
            snapshot = client.wait_for_epoch(producer.flush())
            producer.send(gyre.Unfollow(1, 2))
        assert client.wait_for_epoch(snapshot.epoch + 400).get_account(2).in_degree == 0
        assert list(snapshot.iter_followers(2)) == [1]
        assert snapshot.export_edges().to_numpy().tolist() == [[1, 2]]
        assert next(client.subscribe(snapshot.epoch, accounts=[2])).accounts[0].in_degree == 1


def test_unreachable_cluster_names_the_node() -> None:
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_socket.getsockname()[1]}"
        with (
            gyre.Client(url, retry_timeout=0.1) as client,
            pytest.raises(gyre.UnavailableError, match=url),
        ):
            client.get_status()


def test_tls_and_tokens(tmp_path: Path) -> None:
    address = f"127.0.0.1:{find_free_port()}"
    (tmp_path / "hosts").write_text(f"{address} zone=rack-1")
    arguments = ["init", "--hosts", "hosts", "--workers-per-node", "1"]
    subprocess.run([GYRE_BINARY, *arguments], cwd=tmp_path, check=True)
    directory = tmp_path / "gyre-bundle/client"
    urls, token = (directory / "urls").read_text(), (directory / "write.token").read_text()
    with (
        run_gyre(tmp_path, "node --bootstrap --bundle gyre-bundle --id 0 --data-dir data"),
        gyre.Client(urls, token=token, ca_file=directory / "ca.pem") as client,
    ):
        client.wait_for_epoch(0)
        assert [node.zone for node in client.get_status().nodes] == ["rack-1"]
        with client.create_producer() as producer:
            producer.send(gyre.Follow(1, 2))
            assert client.wait_for_epoch(producer.flush()).summary.edge_count == 1
        with pytest.raises(gyre.ApiError, match="forbidden"):
            client.seal_epoch()
        with (
            gyre.Client(urls, token=token) as client_without_ca,
            pytest.raises(gyre.GyreError, match="set ca_file"),
        ):
            client_without_ca.get_status()


@pytest.mark.skipif(not BOT_RING_BINARY.exists(), reason="needs cargo build -p gyre-examples")
def test_example_finds_the_bot_ring(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    with run_cluster(tmp_path, 100, BOT_RING_BINARY) as urls:
        monkeypatch.setenv("GYRE_URL", ",".join(urls))
        path = Path(__file__).parents[1] / "examples/find_bot_ring.py"
        runpy.run_path(str(path), run_name="__main__")
    output = capsys.readouterr().out
    assert "Found 60 of 60 bots, with 0 false positives" in output
    assert output.endswith("its community has 60 accounts\n")


def test_url_may_omit_the_scheme_as_on_the_command_line(timed_urls: list[str]) -> None:
    with gyre.Client(timed_urls[0].removeprefix("http://")) as client:
        assert client.get_status().node == 0


def test_status_lists_the_worker_groups(timed_urls: list[str]) -> None:
    with gyre.Client(timed_urls) as client:
        status = client.get_status()
    assert status.worker_groups == [gyre.WorkerGroup("base", 0, status.worker_count, 1)]
    assert status.partition_count == status.worker_count
    assert {node.zone for node in status.nodes} == {None}


def test_every_authority_in_ca_file_is_trusted(tmp_path: Path) -> None:
    def run_command(arguments: str) -> None:
        subprocess.run([GYRE_BINARY, *arguments.split()], cwd=tmp_path, check=True)

    (tmp_path / "hosts").write_text(f"127.0.0.1:{find_free_port()}")
    run_command("init --hosts hosts --workers-per-node 1")
    directory = tmp_path / "gyre-bundle/client"
    urls, token = (directory / "urls").read_text(), (directory / "admin.token").read_text()
    for step in ("add-authority", "switch-authority", "retire-authority"):
        with (
            run_gyre(tmp_path, "node --bootstrap --bundle gyre-bundle --id 0 --data-dir data"),
            gyre.Client(urls, token=token, ca_file=directory / "ca.pem") as client,
        ):
            assert client.wait_for_epoch(0).summary.edge_count == 0
            run_command(f"certificate {step} --url {urls} --token {token} --ca {directory}/ca.pem")
            run_command("certificate install --data-dir data")


def test_deleted_account_loses_its_edges(timed_urls: list[str]) -> None:
    events: list[gyre.Event] = [gyre.Follow(1, 2), gyre.DeleteAccount(2), gyre.Follow(3, 2)]
    with gyre.Client(timed_urls) as client, client.create_producer() as producer:
        producer.send_all(events)
        receipt = producer.flush()
        client.wait_for_epoch(receipt)
        assert list(client.get_snapshot().iter_followers(2)) == [3]
        saved_events = client.iter_events(from_epoch=1, to_epoch=receipt.epoch)
        assert [saved.event for saved in saved_events] == events
