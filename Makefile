# Every target installs what it needs. Debian 12 is the supported platform.
JOBS ?= $(shell nproc)
VENV := build/venv
CXX_FILES = $(shell git ls-files '*.cpp' '*.h')

# The fixed seeds of `make test`, and the subsets that also run with RocksDB and with sanitizers.
SEEDS ?= 1..2000
REPLAY_SEEDS ?= 1..40
SANITIZER_SEEDS ?= 1..100

.PHONY: build run test test-unit test-simulator test-sanitizers test-cluster lint format \
        packages test-packages clean
.NOTPARALLEL:

build: packages
	test -f build/build.ninja || cmake --preset release
	cmake --build build --parallel $(JOBS)

run: build
	scripts/run-demo.sh

test: test-unit test-simulator test-cluster

test-unit: build
	cmake --build build --parallel $(JOBS) --target unit_tests
	ctest --test-dir build --parallel $(JOBS) --output-on-failure

test-simulator: build
	build/bin/cirruskv-sim --seeds $(SEEDS) --jobs $(JOBS)

test-sanitizers: packages
	test -f build/sanitize/build.ninja || cmake --preset sanitize
	cmake --build build/sanitize --parallel $(JOBS) --target cirruskv-sim unit_tests
	ctest --test-dir build/sanitize --parallel $(JOBS) --output-on-failure
	build/sanitize/bin/cirruskv-sim --seeds $(SANITIZER_SEEDS) --jobs $(JOBS)

test-cluster: build test-packages $(VENV)
	$(VENV)/bin/pytest tests

lint: build $(VENV)
	clang-format-19 --dry-run --Werror $(CXX_FILES)
	run-clang-tidy-19 -quiet -p build -j $(JOBS)
	$(VENV)/bin/ruff format --check
	$(VENV)/bin/ruff check
	$(VENV)/bin/mypy

format: packages $(VENV)
	clang-format-19 -i $(CXX_FILES)
	$(VENV)/bin/ruff format

packages:
	@scripts/install-packages.sh scripts/debian-packages.txt

test-packages:
	@scripts/install-packages.sh scripts/debian-test-packages.txt

$(VENV): scripts/python-requirements.txt | packages
	python3 -m venv $(VENV)
	$(VENV)/bin/pip install --quiet --disable-pip-version-check --requirement $<
	touch $(VENV)

clean:
	rm -rf build
