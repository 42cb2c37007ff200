PYTHON ?= python3
BIN := .venv/bin
PIP := $(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt
PYTEST := $(BIN)/pytest --quiet --dist worksteal --numprocesses $$(nproc)
# The pages of the site, and the other files that they link to.
PAGES := *.md benchmarks/*.md checks/*.md model/README.md rivals/README.md docs journal examples LICENSE

.PHONY: install setup compiled micropython demo lint quick test test-long docs blackbox history history-landslides history-rounds upgrade upgrade-fixtures devices torture torture-aimed weathers model watch-check fuzz peers ns3 scale clean

# All that a survey team uses, without the developers' tools, and without the minutes of compiling.
install: .venv/program
	$(PIP) --editable '.[analysis,gis,netcdf,office,parquet,terrain,watch]'

setup: .venv/ready compiled

# The program and what it needs to run.
.venv/program: pyproject.toml constraints.txt setup.py $(wildcard src/frostline/*/native*.c)
	@echo "Installing Frostline and its libraries into .venv. That takes about a minute."
	$(PYTHON) -m venv .venv
	$(PIP) --editable .
	touch $@

# The tools for working on it, too.
.venv/ready: .venv/program
	$(PIP) --editable '.[dev]'
	touch $@

.venv/docs: .venv/program
	$(PIP) --editable '.[docs]'
	touch $@

# The faster simulator. It is moved into place only when whole, and without it the source runs.
# WHOLE=1 builds it anew in one piece, for runs of hours: an eighth faster, for five minutes of a core after any edit
# (journal/simulator-speed.md).
compiled: .venv/ready
ifneq ($(FROSTLINE_PLAIN),1)
	@test -z "$(WHOLE)" && $(BIN)/python -m frostline.compiled || { \
		echo "Compiling the simulator."; \
		rm -rf .venv/compiled .venv/compiling .venv/parts; \
		FROSTLINE_COMPILE=1 FROSTLINE_RIVALS=1 FROSTLINE_PARTS=$(if $(WHOLE),,.venv/parts) PYTHONHASHSEED=0 \
			$(PIP) --no-build-isolation --no-deps --no-compile --target .venv/compiling . \
			&& mv .venv/compiling .venv/compiled \
			|| echo "It did not compile, so simulations will be slower."; }
endif

# For the long tests that run the mote's source as a board would. They are skipped without it.
micropython: .venv/micropython/bin/micropython

.venv/micropython/bin/micropython: | .venv/program
	@command -v micromamba >/dev/null || { echo "micromamba is missing, so MicroPython cannot be installed." \
		"Put micromamba on the PATH, or the Unix port of MicroPython 1.29 as micropython."; exit 1; }
	micromamba create --quiet --yes --prefix $(CURDIR)/.venv/micropython --channel conda-forge micropython=1.29

demo: .venv/program
	$(BIN)/frostline demo

lint: .venv/ready
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

quick: .venv/ready
	$(PYTEST) -m "not slow and not long"

test: lint
	$(PYTEST) -m "not rest" --outcomes=build/test.json

# The slow tests, the long seasons, the rivals and the compiled build. With `make test` that is every test (tests/targets.py).
test-long: setup
	$(PYTEST) -m rest --outcomes=build/test-long.json

# The site is left in build/site. Its pages are gathered first, since MkDocs takes them from one folder.
docs: .venv/docs
	rm -rf build/pages && mkdir -p build/pages
	cp --recursive --parents $(PAGES) build/pages
	$(BIN)/mkdocs build --strict

torture: setup
	$(BIN)/frostline torture --seeds 1..1000

torture-aimed: setup
	$(BIN)/frostline torture --aimed --seeds 1..2000
	$(BIN)/frostline torture --aimed --upkeep --seeds 1..500
	$(BIN)/frostline torture --aimed --clocks --seeds 1..200
	$(BIN)/frostline torture --aimed --wear --seeds 1..300
	$(BIN)/frostline torture --aimed --backlog --seeds 1..300
	$(BIN)/frostline torture --aimed --rounds --seeds 1..200
	$(BIN)/frostline torture --aimed --seeds 1..100 --branches
	$(BIN)/python -m tests.support.audit.tiny_surveys 1 500
	$(BIN)/python -m tests.drone.aimed_overflight 1 60
	$(BIN)/python -m tests.support.mote.relay_storm 1 30
	$(BIN)/python -m tests.support.mote.relay_storm 1 6 csl --fade 0.2 --impatient

# WITH="--small --seeds 1..3" passes options on. Runs that build/weathers.jsonl has are not played again.
weathers: setup
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m benchmarks.weathers play $(addprefix --jobs=,$(JOBS)) $(WITH)

# JOBS=2 needs less memory. ONLY="rosters losses" makes just those searches.
model:
	$(PYTHON) -m model $(addprefix --jobs=,$(JOBS)) $(ONLY)

# `make test` and `make test-long` skip these tests where the programs are missing. This refuses to.
watch-check: .venv/ready
	@for program in chromium chromedriver prometheus promtool; do command -v $$program >/dev/null \
		|| { echo "$$program is missing. On Debian: apt install chromium chromium-driver prometheus"; exit 1; }; done
	$(BIN)/pytest --quiet tests/watch

fuzz: .venv/ready
	$(BIN)/python -m tests.fuzz

# ONLY="guided gossip" measures just those rows again.
peers: setup
	$(BIN)/python -m benchmarks.peers $(addprefix --only=,$(ONLY))

# It does not install ns-3, which takes 520 MB. If that is missing, it says how.
ns3: .venv/program
	$(BIN)/python -m benchmarks.ns3

scale: setup
	$(BIN)/python -m benchmarks.scale

# SEASONS="clocks falling" plays just those. JOBS=2 plays fewer at a time.
blackbox: setup
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks $(addprefix --jobs=,$(JOBS)) $(SEASONS)

# Once on each kind of radio. WITH="--seed 7 --hours 60" passes options on.
history: .venv/program
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history $(WITH)
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history --coprocessor --motes 6 --quorum 3 --speed 300 $(WITH)
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history --motes 15 --quorum 10 --holders 8 --k 30 --skew 1.2 --burst-every 25 --undated \
		--faults kill,pause,cut,wipe,rollback,blackout,pause_all,cut_all,wipe_all,rollback_all,copy,move $(WITH)
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history --k 16 --later-k 26 --later-window 30 --hours 45 $(WITH)

BUSY := --skew 2.5 --long 1 --load 0.93 --kept 1 --faults kill,pause,wipe,rollback,kill_owner --longest 1 --at-once 2 --probe-every 0
history-landslides: .venv/program
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history $(BUSY) --motes 24 --quorum 10 --holders 8 --k 300 --window 16 --speed 240 \
		--hours 20 --landslides rollcall --buried 10 --wait-hours 14 --fly-every 99 $(WITH)
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history $(BUSY) --motes 24 --quorum 10 --holders 8 --k 200 --window 30 --speed 300 \
		--hours 26 --landslides partition,blackout --buried 10 --wait-hours 8 --flights plain,part,killed --fly-every 7 \
		--gateways 2 --spared 4 --outage-every 3 --urgent 0.002 $(WITH)
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history --coprocessor --k 60 --window 8 --skew 1.5 --speed 300 --hours 12 \
		--all-urgent 1 --faults kill,pause,kill_owner --longest 0.5 --flights plain $(WITH)

TOP := --witness --motes 30 --quorum 20 --holders 8 --window 6 --speed 120 --at-once 2
history-rounds: .venv/program
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history --witness --seed 12 --motes 17 --quorum 5 --holders 4 --k 40 --window 30 \
		--sources 2 --shifts 6 --hours 24 --speed 400 --faults "" --flights plain --fly-every 99 --probe-every 0 $(WITH)
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history $(TOP) --seed 14 --k 900 --later-k 1500 --later-window 10 --record-bytes 28 \
		--long 0 --skew 0.4 --columns 6 --hours 12 --faults kill,pause,wipe,rollback,kill_owner,kill_relay,flicker,flicker \
		--fault-every 1.2 --longest 1 --probe-every 3 --flights plain,part,sorties --gateways 2 --outage-every 3 $(WITH)
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.history $(TOP) --seed 15 --coprocessor --k 1000 --long 1 --hours 6 \
		--faults kill,pause,wipe,kill_owner,kill_relay,rollback --fault-every 0.7 --longest 0.7 --probe-every 2.5 \
		--flights plain,aimed --urgent 0.001 $(WITH)

# The earlier releases, which are taken from the history.
COMMIT_0.2.0 := 8ac6b16
COMMIT_0.3.0 := a1ef43ab
COMMIT_0.4.0 := b0a62ed1
COMMIT_0.5.0 := ffb2b433
.venv/0.2.0 .venv/0.3.0 .venv/0.4.0 .venv/0.5.0: .venv/%: | .venv/ready
	rm -rf build/$* && mkdir -p build/$*
	git archive --output build/$*.tar $(COMMIT_$*) && tar -xf build/$*.tar -C build/$*
	$(PIP) --no-build-isolation --no-deps --target $@ build/$*

upgrade: .venv/0.2.0 .venv/0.3.0 .venv/0.4.0 .venv/0.5.0
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.upgrade .venv/0.2.0
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.upgrade .venv/0.3.0 --coded
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.upgrade .venv/0.4.0 --coded
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m checks.upgrade .venv/0.5.0 --coded

# Each is named for its release and its season.
upgrade-fixtures: .venv/0.2.0 .venv/0.3.0 .venv/0.4.0 .venv/0.5.0
	for kept in $(CURDIR)/tests/upgrade/earlier/*.tar.xz; do name=$$(basename $$kept .tar.xz); \
		(cd build/$${name%%-*} && PYTHONPATH=$$PWD/src:$$PWD $(abspath $(BIN))/python \
		$(CURDIR)/tests/upgrade/make_earlier.py $${name#*-} $$kept) || exit; done

# It does not install qemu and the other tools. If any is missing, it says how. SPEED=15 suits a slow machine.
devices: .venv/program
	$(BIN)/python -m checks.devices $(addprefix --speed=,$(SPEED))

clean:
	rm -rf .venv build runs src/*.egg-info src/frostline/*/*.so
