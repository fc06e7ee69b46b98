PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check --no-deps
# uv is five times as fast, but does not read pip's settings, where a mirror may be named.
INSTALL_PINS := UV_DEFAULT_INDEX="$${PIP_INDEX_URL:-$$($(BIN)/pip config get global.index-url 2>/dev/null)}" \
	$(BIN)/uv pip install --quiet --system-certs --python $(BIN)/python --compile-bytecode --no-deps --require-hashes
KERNEL := $(wildcard blindpair/mpc/kernel/c/*.[ch])
BUILT_KERNEL := blindpair/mpc/kernel/_kernel.abi3.so
NO_KERNEL := echo "The C kernel did not compile. To see why: $(BIN)/pip wheel -v --no-deps ."; exit 1
NODE := PATH="$(CURDIR)/$(BIN):$$PATH"
WEB := web/node_modules/.package-lock.json
# TESTS names some files, or gives pytest options: make test TESTS="tests/net -x".
PYTEST := MAKEFLAGS= $(BIN)/pytest --cells

# Unpacks a Debian package into a new folder and goes there. It needs no root and starts no service.
APT := apt-get -qq -oDir::State::Lists="$$PWD/lists" -oDir::Cache="$$PWD/cache"
unpack = mkdir -p $(2)/lists/partial $(2)/cache/archives/partial && cd $(2) \
	&& $(APT) update && $(APT) download $(1) && dpkg-deb -x $(1)_*.deb .

.PHONY: install wheel demo develop pytorch peers bytecode test suite light quick thorough lint quiet-lint format page pin

install: .venv/.package

# What volunteers and groups install. It holds the compiled kernel, for this kind of processor.
# It is built from a source archive, which leaves out whatever an earlier build left in the tree.
# An asker can install that archive on any processor, with no compiler.
# `make wheel FOR=aarch64` makes it for 64-bit ARM (Debian: apt install gcc-aarch64-linux-gnu libc6-dev-arm64-cross).
DIST ?= dist
FOR ?= $(shell uname -m)
CROSS := $(if $(filter-out $(shell uname -m),$(FOR)),_PYTHON_HOST_PLATFORM=linux-$(FOR) CFLAGS=-O3 CC=$(FOR)-linux-gnu-gcc LDSHARED="$(FOR)-linux-gnu-gcc -shared")
wheel: .venv/.run-requirements
	mkdir -p $(DIST) && rm -f $(DIST)/blindpair-*
	$(BIN)/python -c 'from setuptools.build_meta import build_sdist; build_sdist("$(DIST)")' >/dev/null
	$(CROSS) $(BIN)/pip wheel --quiet --no-deps --no-build-isolation --no-cache-dir --wheel-dir $(DIST) $(DIST)/blindpair-*.tar.gz
	@$(BIN)/python -m zipfile --list $(DIST)/blindpair-*.whl | grep $(BUILT_KERNEL) >/dev/null \
		|| { rm $(DIST)/blindpair-*.whl; $(NO_KERNEL); }
	@ls $(DIST)/blindpair-*

demo: install
	$(BIN)/blindpair demo

develop: install .venv/.test-requirements

# A gigabyte or more, so only CI insists on it. Without it the tests of `import` and `train` skip.
pytorch: develop
	$(BIN)/pip install --quiet --disable-pip-version-check -r requirements/import.txt

# Independent software that the tests talk to.
peers: develop .tools/routers .tools/miniupnpd .tools/kernel-checkers .tools/zig/ready .tools/nginx-with-stream .tools/promtool .tools/browsers $(WEB) tests/interop/node_modules/.package-lock.json .tools/etcd

# Tests start hundreds of interpreters. Under PYTHONDONTWRITEBYTECODE each would compile anew.
bytecode: develop
	$(BIN)/python -m compileall -q blindpair blindpair_lab

# The installs run side by side, and then the linters beside the tests.
test:
	@$(MAKE) --no-print-directory --keep-going --jobs quiet-lint suite

# The order of a set is a draw too (journal/decisions/the-same-draws-in-every-run.md).
suite: peers bytecode
	PYTHONHASHSEED=0 $(PYTEST) $(TESTS)

# Only the files that start no federation and no ledger.
light: peers bytecode
	PYTHONHASHSEED=0 $(PYTEST) --light $(TESTS)

# The tests nearest to the uncommitted and unpushed changes, in under three minutes.
quick: peers bytecode
	@files=$$($(BIN)/python -m tests.support.suite.nearest) && PYTHONHASHSEED=0 $(PYTEST) $$files $(TESTS)

# The same tests with new draws, and the statistical ones at full counts: about an hour of one core.
# That time is why `test` runs fewer. What more it catches was not measured. Run it after a change to what
# those tests measure, such as the timing of journal/decisions/a-dealers-clock.md.
thorough: lint peers bytecode
	$(PYTEST) --thorough --new-draws $(TESTS)

lint: develop $(WEB)
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/lint-imports --no-logo
	$(BIN)/mypy
	cd web && $(NODE) node_modules/.bin/biome ci --error-on-warnings && $(NODE) node_modules/.bin/tsc

# So that the tests' summary is the last word, unless a linter has something to say.
quiet-lint: develop $(WEB)
	@said=$$($(MAKE) lint 2>&1) || { echo "$$said"; exit 1; }

format: develop $(WEB)
	$(BIN)/ruff check --fix-only --quiet
	$(BIN)/ruff format
	cd web && $(NODE) node_modules/.bin/biome check --write

# Run it after a change to web/ or to the protocol, and commit what it writes.
page: develop $(WEB)
	$(BIN)/python -m tests.web.vectors > web/test/vectors.json
	$(BIN)/node web/build.ts blindpair/ops

# The pins carry hashes and no addresses, so they install from any mirror.
PIN := $(BIN)/uv pip compile -q --universal --python-version 3.11 --generate-hashes --no-header --no-annotate
pin: $(BIN)/uv
	$(PIN) requirements/uv.in -o requirements/uv.txt
	$(PIN) pyproject.toml blindpair_lab/pyproject.toml requirements/build.in --no-emit-package blindpair -o requirements/run.txt
	$(PIN) requirements/test.in -o requirements/test.txt
	$(PIN) requirements/zig.in -o requirements/zig.txt

# Debian's Python comes without pip.
$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' \
		|| { echo "Install Python 3.11 or later (Debian: apt install python3)."; exit 1; }
	@command -v $(CC) >/dev/null \
		|| { echo "Install a C compiler (Debian: apt install gcc libc6-dev)."; exit 1; }
	@$(PYTHON) -m venv .venv >/dev/null \
		|| ( $(PYTHON) -m venv --clear --without-pip .venv \
			&& $(call unpack,python3-pip-whl,.venv/pip-package) && set -- usr/share/python-wheels/pip-*.whl \
			&& "$(CURDIR)/$(BIN)/python" "$$1/pip" install --quiet --no-index "$$1" ) \
		|| { rm -rf .venv; echo "Install Python's venv (Debian: apt install python3-venv)."; exit 1; }
	@rm -rf .venv/pip-package

$(BIN)/uv: requirements/uv.txt | $(BIN)/pip
	$(INSTALL) --require-hashes -r $<
	@touch $@

.venv/.run-requirements: requirements/run.txt | $(BIN)/uv
	$(INSTALL_PINS) -r $<
	@touch $@

# After the package, since two installers must not work on one environment at once.
.venv/.test-requirements: requirements/test.txt | $(BIN)/uv .venv/.package
	$(INSTALL_PINS) -r $<
	@touch $@

.venv/.package: .venv/.run-requirements pyproject.toml blindpair_lab/pyproject.toml $(KERNEL)
	$(INSTALL) --no-build-isolation --editable . --editable blindpair_lab
	@for source in $(KERNEL); do test $(BUILT_KERNEL) -nt $$source || { $(NO_KERNEL); }; done
	@touch $@

# Prints the path of an etcd whose release is sound, or fails.
FIND_ETCD := $(BIN)/python -c 'from tests.support.etcd import find_etcd; print(find_etcd())'
.tools/etcd: | .venv/.package
	mkdir -p .tools
	$(FIND_ETCD) >/dev/null 2>&1 \
		|| ( $(call unpack,etcd-server,.tools/etcd-package) && cp usr/bin/etcd .. ) \
		|| { echo "Install etcd (Debian: apt install etcd-server)."; exit 1; }
	rm -rf .tools/etcd-package
	found="$$($(FIND_ETCD))" || { rm -f $@; exit 1; }; test -e $@ || cp "$$found" $@

%/node_modules/.package-lock.json: %/package-lock.json | .venv/.test-requirements
	cd $* && $(NODE) npm ci --ignore-scripts --no-audit --no-fund --loglevel=error

BROWSERS := chromium firefox-esr webkit2gtk-driver xvfb
.tools/browsers:
	mkdir -p .tools
	( for each in chromium firefox-esr WebKitWebDriver Xvfb; do command -v $$each >/dev/null || exit 1; done ) \
		|| ( apt-get -qq update && DEBIAN_FRONTEND=noninteractive apt-get -qq install --no-install-recommends $(BROWSERS) >/dev/null ) \
		|| { echo "Install the browsers (Debian: apt install $(BROWSERS))."; exit 1; }
	ln -sf "$$(command -v chromium)" .tools/chromium
	@touch $@

# Strace slows disks. Valgrind looks for secrets in the kernel's branches and addresses. QEMU runs its ARM path.
CHECKERS := strace valgrind $(if $(filter aarch64,$(shell uname -m)),,qemu-user gcc-aarch64-linux-gnu libc6-dev-arm64-cross)
.tools/kernel-checkers: | .tools/browsers # apt installs one thing at a time
	mkdir -p .tools
	dpkg -s $(CHECKERS) >/dev/null 2>&1 \
		|| ( apt-get -qq update && DEBIAN_FRONTEND=noninteractive apt-get -qq install --no-install-recommends $(CHECKERS) >/dev/null ) \
		|| { echo "Install these, then touch $@ (Debian: apt install $(CHECKERS))."; exit 1; }
	touch $@

# Zig's package brings a Clang, whose build of the kernel is checked in the same way.
.tools/zig/ready: requirements/zig.txt | $(BIN)/pip
	$(BIN)/python -m venv --clear --without-pip $(@D)
	$(BIN)/pip --python $(@D)/bin/python install --quiet --disable-pip-version-check --no-deps --require-hashes -r $<
	@touch $@

# Homes behind real NAT are made of these, in network namespaces.
ROUTERS := iproute2 nftables
.tools/routers: | .tools/kernel-checkers
	mkdir -p .tools
	( PATH=$$PATH:/usr/sbin; for each in ip tc nft; do command -v $$each >/dev/null || exit 1; done ) \
		|| ( apt-get -qq update && DEBIAN_FRONTEND=noninteractive apt-get -qq install --no-install-recommends $(ROUTERS) >/dev/null ) \
		|| { echo "Install ip, tc and nft (Debian: apt install $(ROUTERS))."; exit 1; }
	touch $@

.tools/miniupnpd: | .tools/routers
	( $(call unpack,miniupnpd-nftables,.tools/miniupnpd-package) && cp usr/sbin/miniupnpd .. ) \
		|| { echo "Copy miniupnpd, built for nftables, to $@."; exit 1; }
	rm -rf .tools/miniupnpd-package

# A module loads only into the very build that it was made for.
NGINX_FILES := usr/sbin/nginx usr/lib/nginx/modules/ngx_stream_module.so
.tools/nginx-with-stream:
	rm -rf $@.new && mkdir -p $@.new
	cp $(addprefix /,$(NGINX_FILES)) $@.new 2>/dev/null \
		|| ( $(call unpack,libnginx-mod-stream,$@.new/package) && $(APT) download nginx \
			&& dpkg-deb -x nginx_*.deb . && usr/sbin/nginx -v && cp $(NGINX_FILES) .. ) \
		|| { echo "Install nginx (Debian: apt install nginx libnginx-mod-stream)."; exit 1; }
	rm -rf $@.new/package && mv $@.new $@

.tools/promtool:
	mkdir -p .tools
	cp "$$(command -v promtool)" $@ 2>/dev/null \
		|| ( $(call unpack,prometheus,.tools/prometheus-package) && cp usr/bin/promtool .. ) \
		|| { echo "Install promtool (Debian: apt install prometheus)."; exit 1; }
	rm -rf .tools/prometheus-package
