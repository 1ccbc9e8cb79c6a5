import shutil

import pytest
from harness import LocalCluster


@pytest.fixture
def make_cluster(tmp_path):
    """Yields a function that starts a cluster with the given `cirruskv local start` arguments."""
    clusters = []

    def start_cluster(*arguments):
        cluster = LocalCluster(tmp_path / f"cluster-{len(clusters)}")
        clusters.append(cluster)
        cluster.start(*arguments)
        return cluster

    yield start_cluster
    for cluster in clusters:
        cluster.stop()
        # pytest keeps the directories of recent runs; only the node logs are worth their space.
        for path in cluster.directory.glob("*/"):
            if path.is_dir():
                shutil.rmtree(path)


@pytest.fixture
def cluster(make_cluster):
    """A triple-replicated cluster with the default layout, which can lose any two nodes."""
    return make_cluster()


@pytest.fixture
def small_cluster(make_cluster):
    """A triple-replicated cluster of three nodes."""
    return make_cluster("--combined-nodes", 3)
