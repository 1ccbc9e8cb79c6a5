"""Shared steps of the scenarios about shard moves and evacuations."""

from typing import Any

from harness import BASE_PORT, Cluster, poll_until, wait_until


def get_member_indexes(team: Any) -> list[int]:
    return [int(member["address"].rpartition(":")[2]) - BASE_PORT for member in team["members"]]


def list_teams(cluster: Cluster) -> list[Any]:
    return list(cluster.get_status().get("teams", []))


def wait_for_idle_distribution(cluster: Cluster) -> None:
    """Returns after 4 s of full replication without a shard move."""

    def is_busy() -> bool:
        status = cluster.get_status()
        return not status.get("fully_replicated") or any(
            team["incoming_shard_count"] for team in status["teams"]
        )

    wait_until(lambda: not poll_until(is_busy, 4), "the end of all shard moves", 150)
