"""The bindings' tests share one cluster, and load our libfdb_c.so into this process."""

import ctypes
import os
import shutil
import uuid

import pytest
from harness import BUILD_DIRECTORY, REPOSITORY, LocalCluster

LIBRARY_DIRECTORY = BUILD_DIRECTORY / "lib"

# The binding opens the library by name, which resolves to the copy that is already loaded.
ctypes.CDLL(str(LIBRARY_DIRECTORY / "libfdb_c.so"))

import fdb  # noqa: E402

fdb.api_version(730)


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("bindings"))
    cluster.start("--combined-nodes", 3)
    yield cluster
    cluster.stop()
    shutil.rmtree(cluster.directory)


@pytest.fixture(scope="session")
def database(shared_cluster):
    return fdb.open(str(shared_cluster.cluster_file))


@pytest.fixture
def tenant_name(database):
    name = f"test-{uuid.uuid4()}"
    fdb.tenant_management.create_tenant(database, name.encode())
    return name


@pytest.fixture
def tenant(database, tenant_name):
    return database.open_tenant(tenant_name.encode())


@pytest.fixture
def client_environment(shared_cluster, tenant_name):
    """The environment of a program that builds against our library and runs in a new tenant."""
    return os.environ | {
        "FDB_CLUSTER_FILE": str(shared_cluster.cluster_file),
        "CIRRUSKV_TENANT": tenant_name,
        "LD_LIBRARY_PATH": str(LIBRARY_DIRECTORY),
        "CGO_CFLAGS": f"-I{REPOSITORY / 'include'}",
        "CGO_LDFLAGS": f"-L{LIBRARY_DIRECTORY}",
    }
