# Entry points over CMake. Each target first installs the Debian packages that it lacks.
# On another system, provide the packages of debian-packages.txt and pass INSTALL_PACKAGES=true.

JOBS ?= $(shell nproc)
INSTALL_PACKAGES ?= scripts/install-packages.sh
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
SCENARIO ?= scenarios/lumen-ridge.toml
DEMO_SCENARIO ?= scenarios/demo.toml
FUZZ_RUNS ?= 10000
RESULTS_FLAGS ?=
PROTOCOL ?= ridgeline
TIME_TABLE_FLAGS ?=
REPLAY_RADIOS ?= 400
REPLAY_S ?= 180
REPLAY_LEAD_MS ?= 30

CTEST := ctest --parallel $(JOBS) --output-on-failure --no-tests=error --timeout 1200 $(CTEST_FLAGS)
QEMU := timeout 600 qemu-system-arm -machine mps2-an386 -nodefaults -nic none -display none \
	-icount shift=0 -semihosting -kernel build-firmware/firmware.elf

.NOTPARALLEL:
.PHONY: build run demo build-tests test test-sanitize test-browser test-package fuzz lint format \
	results time-table package firmware firmware-replay clean help

build: ## Build build/ridgeline
	@$(INSTALL_PACKAGES) build
	cmake --preset release -DBUILD_TESTING=OFF $(CMAKE_FLAGS)
	cmake --build build --parallel $(JOBS)

run: build ## Simulate the built-in incident (or SCENARIO=FILE) and print the result
	build/ridgeline simulate "$(SCENARIO)"

demo: build ## Start a cluster of real radio processes and print the map's address
	build/ridgeline cluster "$(DEMO_SCENARIO)"

build-tests:
	@$(INSTALL_PACKAGES) build test
	cmake --preset release -DBUILD_TESTING=ON $(CMAKE_FLAGS)
	cmake --build build --parallel $(JOBS)

test: build-tests ## Run the tests
	$(CTEST) --test-dir build

# The 400-radio fault scenarios would take 28 processor minutes here. The fault search, which does
# run, applies the same faults to smaller rosters.
test-sanitize: ## Run the tests under AddressSanitizer and UndefinedBehaviorSanitizer
	@$(INSTALL_PACKAGES) build test
	cmake --preset sanitize
	cmake --build build-sanitize --parallel $(JOBS)
	$(CTEST) --test-dir build-sanitize --label-exclude faults

results: build-tests ## Simulate the built-in scenarios and rewrite docs/results.md
	@$(INSTALL_PACKAGES) results
	benchmarks/results/update_page.py --jobs $(JOBS) $(RESULTS_FLAGS)

time-table: ## Print where the bytes and the time of PROTOCOL go in SCENARIO
	@$(INSTALL_PACKAGES) build test
	cmake --preset release -DBUILD_TESTING=ON $(CMAKE_FLAGS)
	cmake --build build --parallel $(JOBS) --target time_table
	build/benchmarks/time_table "$(SCENARIO)" --protocol "$(PROTOCOL)" $(TIME_TABLE_FLAGS)

node_modules: package-lock.json
	@$(INSTALL_PACKAGES) browser
	npm ci
	@touch $@

test-browser: build-tests node_modules ## Test the map and report pages in Chromium
	npm test

fuzz: ## Run each libFuzzer target on FUZZ_RUNS inputs
	@$(INSTALL_PACKAGES) build test fuzz
	cmake --preset fuzz -DRIDGELINE_FUZZ_RUNS=$(FUZZ_RUNS)
	cmake --build build-fuzz --parallel $(JOBS) --target run_fuzzers

lint: build-tests node_modules ## Run the formatter in check mode, the linters and the type checkers
	@$(INSTALL_PACKAGES) lint
	scripts/lint.sh $(JOBS)

format: ## Format all C++ files in place
	@$(INSTALL_PACKAGES) lint
	git ls-files -z '*.cpp' '*.hpp' | xargs -0 clang-format -i

package: build ## Build the Debian package build/ridgeline_VERSION_ARCHITECTURE.deb
	@$(INSTALL_PACKAGES) package
	cmake --build build --target package

test-package: package ## Run the installed program and the embedding example outside the checkout
	tests/package/test-package.sh build

build-firmware/mbedtls:
	@$(INSTALL_PACKAGES) build package firmware
	scripts/fetch-mbedtls-source.sh $@

firmware: build-firmware/mbedtls ## Build the core for a Cortex-M4 and measure its memory in QEMU
	cmake -S examples/cortex-m4 -B build-firmware -G Ninja --no-warn-unused-cli --toolchain toolchain.cmake \
		-DCMAKE_BUILD_TYPE=MinSizeRel -DMBEDTLS_SOURCE_DIR="$(CURDIR)/$<" $(CMAKE_FLAGS)
	cmake --build build-firmware --parallel $(JOBS)
	$(QEMU)

firmware-replay: firmware ## Replay a busy relay's calls on the Cortex-M4 and count their instructions
	@$(INSTALL_PACKAGES) build test
	cmake --preset release -DBUILD_TESTING=ON $(CMAKE_FLAGS)
	cmake --build build --parallel $(JOBS) --target record_relay
	build/benchmarks/record_relay scenarios/suite/ridges-a.toml --trace build-firmware/relay.trace \
		--set generator.radio_count=$(REPLAY_RADIOS) --set duration_s=$(REPLAY_S) \
		--set generator.departure_s=$$(($(REPLAY_S) / 2)) --transmit-lead-us $(REPLAY_LEAD_MS)000
	$(QEMU) -append build-firmware/relay.trace

clean: ## Remove all build directories
	rm -rf build build-sanitize build-fuzz build-firmware node_modules

help: ## List the targets
	@sed -n 's/^\([a-z-]*\):.*## \(.*\)/\1\t\2/p' $(MAKEFILE_LIST) | expand -t 16
