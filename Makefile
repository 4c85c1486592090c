# The usual jobs, each from a fresh Debian 12 machine. CMake does the building.

BUILD ?= build
JOBS ?= $(shell nproc)
PYTEST = /usr/bin/python3 -m pytest -rfEs --durations=25

.PHONY: build demo released programs programs-sanitized test test-timed test-sanitized bench lint package clean

build:
	tools/install-packages build
	$(call compile,$(BUILD),,meridian)

demo: build
	$(BUILD)/meridian demo $(ARGS)

# For the tests of upgrades, which are skipped without them.
released:
	tools/install-packages build
	tools/build-released $(BUILD)

# With every test and benchmark.
programs:
	tools/install-packages build
	$(call compile,$(BUILD),,all)

programs-sanitized:
	tools/install-packages build
	$(call compile,$(BUILD)-sanitized,-DMERIDIAN_SANITIZE=ON -DMERIDIAN_BENCHMARKS=OFF,all)

# One suite's failure hides none in the next.
test: programs
	tools/install-packages test
	failed=0; \
	ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure || failed=1; \
	MERIDIAN_BINARY=$(abspath $(BUILD))/meridian $(PYTEST) --numprocesses $(JOBS) tests || failed=1; \
	exit $$failed

# These hold real programs to their usual deadlines, so they need an idle machine.
test-timed: programs
	MERIDIAN_TIMED=1 MERIDIAN_BINARY=$(abspath $(BUILD))/meridian $(PYTEST) --numprocesses $$((($(JOBS) + 3) / 4)) tests/lab/timed

test-sanitized: programs-sanitized
	ctest --test-dir $(BUILD)-sanitized --parallel $(JOBS) --output-on-failure $(ARGS)

bench:
	tools/install-packages build
	$(call compile,$(BUILD),,meridian age_bench)
	$(BUILD)/age_bench $(or $(ARGS),--scenario storm)

lint:
	tools/install-packages build test lint
	tools/lint $(BUILD)/tidy

package: build
	cd $(BUILD) && cpack

clean:
	rm -rf $(BUILD) $(BUILD)-sanitized

# $(call compile,FOLDER,CMAKE OPTIONS,TARGETS)
compile = cmake -S . -B $(1) -G Ninja --log-level=WARNING $(2) && cmake --build $(1) --parallel $(JOBS) --target $(3)
