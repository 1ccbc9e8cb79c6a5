# Every target installs what it needs. Debian 12 is the supported platform.
JOBS ?= $(shell nproc)
# A cluster of real processes needs several cores.
CLUSTER_JOBS ?= $(shell echo $$(( ($(JOBS) + 7) / 8 )))
VENV := build/venv
CXX_FILES = $(shell git ls-files '*.cpp' '*.h')

# The fixed seeds of `make test`, and the subsets that are replayed and run with sanitizers.
SEEDS ?= 1..2000
REPLAY_SEEDS ?= 1..40
SANITIZER_SEEDS ?= 1..100

# How long `make test-histories` injects faults into real processes, and the seed that draws them.
# HISTORY_OPTIONS=-extended-faults adds the faults that take minutes.
HISTORY_SECONDS ?= 30
HISTORY_SEED ?= 1
HISTORY_OPTIONS ?=
CIRRUSKV_TEST_PORTS ?= 20000-29999

# How long each fuzzer runs.
FUZZ_SECONDS ?= 30
FUZZ_OPTIONS := -rss_limit_mb=2048 -malloc_limit_mb=256 -len_control=0 -max_len=1024 -detect_leaks=0
# The inputs of each fuzzer in `make test-sanitizers`. Without coverage feedback they grow only within
# one chain of -mutate_depth mutations. -use_cmp=1 would make them depend on addresses.
FIXED_FUZZ_OPTIONS := -seed=1 -runs=20000 -mutate_depth=500 -use_cmp=0
FUZZERS := $(basename $(notdir $(wildcard tests/fuzz/*.cpp)))

.PHONY: build run package fuzz test test-unit test-simulator test-sanitizers test-cluster test-histories lint format \
        test-known-issues test-mutations packages test-packages clean
.NOTPARALLEL:

build: packages
	test -f build/build.ninja || cmake --preset release
	cmake --build build --parallel $(JOBS)

run: build
	scripts/run-demo.sh

package: build
	cpack --config build/CPackConfig.cmake -B build
	cpack --config build/CPackClientConfig.cmake -B build

test: test-unit test-simulator test-mutations test-cluster test-histories test-known-issues

test-unit: build
	cmake --build build --parallel $(JOBS) --target unit_tests
	ctest --test-dir build --parallel $(JOBS) --output-on-failure

test-simulator: build
	build/bin/cirruskv-sim --seeds $(SEEDS) --jobs $(JOBS)
	build/bin/cirruskv-sim --seeds $(REPLAY_SEEDS) --jobs $(JOBS) --rerun --engine model
	build/bin/cirruskv-sim --seeds $(REPLAY_SEEDS) --jobs $(JOBS) --rerun --engine rocksdb
	build/bin/cirruskv-sim --seeds $(REPLAY_SEEDS) --jobs $(JOBS) --rerun --engine native

test-mutations: build
	python3 scripts/run_mutations.py --check
	python3 scripts/run_mutations.py --sample --jobs $(JOBS)

test-sanitizers: build $(VENV)
	test -f build/sanitize/build.ninja || cmake --preset sanitize
	cmake --build build/sanitize --parallel $(JOBS) --target cirruskv-sim fdb_c unit_tests fuzzers
	ctest --test-dir build/sanitize --parallel $(JOBS) --output-on-failure
	build/sanitize/bin/cirruskv-sim --seeds $(SANITIZER_SEEDS) --jobs $(JOBS)
	printf '%s\n' $(FUZZERS) | xargs -P $(JOBS) -I {} env build/sanitize/bin/{} $(FUZZ_OPTIONS) \
	  $(FIXED_FUZZ_OPTIONS) -verbosity=0 -artifact_prefix=build/sanitize/{}-
	test -f build/thread/build.ninja || cmake --preset thread
	cmake --build build/thread --parallel $(JOBS) --target fdb_c
	$(VENV)/bin/pytest tests/bindings -m sanitized_library

test-cluster: build test-packages $(VENV) build/tools/promtool build/tools/seaweedfs/bin/weed
	$(VENV)/bin/pytest tests/bindings tests/cluster --numprocesses $(CLUSTER_JOBS) --dist loadfile

test-known-issues: build test-packages $(VENV)
	$(VENV)/bin/pytest tests/known_issues --numprocesses $(shell echo $$(( ($(JOBS) + 2) / 3 ))) \
	  --dist worksteal --durations 20 -rxXs

test-histories: build
	scripts/build-histories.sh
	rm -rf build/histories build/histories-zones
	build/bin/histories run -output-directory build/histories -duration $(HISTORY_SECONDS)s \
	  -seed $(HISTORY_SEED) -ports $(CIRRUSKV_TEST_PORTS) $(HISTORY_OPTIONS)
	build/bin/histories run -output-directory build/histories-zones -duration $(HISTORY_SECONDS)s \
	  -seed $(HISTORY_SEED) -ports $(CIRRUSKV_TEST_PORTS) -availability-zones -nodes 9 $(HISTORY_OPTIONS)

fuzz: packages
	test -f build/fuzz/build.ninja || cmake --preset fuzz
	cmake --build build/fuzz --parallel $(JOBS) --target fuzzers
	set -e; for fuzzer in build/fuzz/bin/*_fuzzer; do \
	  mkdir -p $$fuzzer.corpus; \
	  $$fuzzer $$fuzzer.corpus $(FUZZ_OPTIONS) -max_total_time=$(FUZZ_SECONDS) -timeout=60 \
	    -artifact_prefix=build/fuzz/; \
	done

lint: build $(VENV)
	clang-format-19 --dry-run --Werror $(CXX_FILES)
	scripts/check_layers.py
	scripts/check_documents.py
	$(VENV)/bin/ruff format --check
	$(VENV)/bin/ruff check
	$(VENV)/bin/mypy
	run-clang-tidy-19 -quiet -p build -j $(JOBS)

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

build/tools/promtool:
	scripts/extract-promtool.sh $@

build/tools/seaweedfs/bin/weed: | $(VENV)
	rm -rf build/tools/seaweedfs
	$(VENV)/bin/python scripts/install_seaweedfs.py build/tools/seaweedfs

clean:
	rm -rf build
