# Each target first installs the Debian packages that it lacks (tools/packages.txt).
JOBS ?= $(shell tools/jobs.sh)
DEMO_FLAGS ?= --ic examples/encounter.toml --servers 4 --threads 1 --steps 1800 --keep-every 40 --linger 60

.PHONY: all demo check test test-long sanitize sanitize-address sanitize-thread dist clean

# build/bin/driftwell, optimised.
all:
	@tools/install-packages.sh build
	cmake --preset release --log-level=WARNING
	cmake --build build --parallel $(JOBS) --target driftwell

# A galaxy merger on a local cluster, to watch at the link that it prints.
demo: all
	rm -rf build/demo
	build/bin/driftwell run --dir build/demo --print-link $(DEMO_FLAGS)
	@echo "To go on, and keep the page up: build/bin/driftwell run --dir build/demo --print-link"

# A quick answer: the lint of what has changed, the unit tests, some simulated histories and the short system tests.
check:
	@tools/install-packages.sh build test dist
	cmake --preset release --log-level=WARNING
	cmake --build build --parallel $(JOBS)
	@tools/test.sh build $(JOBS) format+names+python+unit_short system_short+tidy_changed

# Every test but the few of `make test-long`.
test:
	@tools/install-packages.sh build test dist
	@tools/install-packages.sh optional || echo "Going on without them. The tests that need them will be skipped."
	cmake --preset release --log-level=WARNING
	cmake --build build --parallel $(JOBS)
	tools/build-previous.sh $(JOBS)
	@tools/test.sh build $(JOBS) system+roomy+modules+simulations+tidy+format+names+python

# The files with tests that take too long for `make test`, which skips those. They need root.
test-long:
	@tools/install-packages.sh build test
	cmake --preset release --log-level=WARNING
	cmake --build build --parallel $(JOBS)
	@tools/test.sh build $(JOBS) long

# The unit tests and a pool with faults under the address and the thread sanitizer, and the simulator under the first.
# The pool needs root.
sanitize: sanitize-address sanitize-thread

sanitize-address sanitize-thread: sanitize-%:
	@tools/install-packages.sh build test sanitize
	$(if $(filter thread,$*),tools/build-thread-libraries.sh $(JOBS))
	cmake --preset $* --log-level=WARNING
	cmake --build build/$* --parallel $(JOBS)
	@tools/test.sh build/$* $(JOBS) $(if $(filter thread,$*),races,unit) pool

# dist/driftwell/, and a tarball and a .deb of it that need no library of the system, and the Python wheel.
dist: all
	@tools/install-packages.sh dist
	tools/bundle.sh
	tools/deb.sh
	tools/wheel.sh

clean:
	rm -rf build dist
