PYTHON ?= python3
BIN := .venv/bin

.PHONY: setup demo test independent outsider torture torture-aimed model fuzz peers scale lint clean

setup: .venv/ready
	$(BIN)/python -m frostline.compiled

.venv/ready: pyproject.toml constraints.txt $(wildcard setup.py src/frostline/coding/*.c)
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt --editable '.[dev]'
	touch $@

demo: .venv/ready
	$(BIN)/frostline demo

lint: .venv/ready
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint setup
	$(BIN)/pytest --quiet --dist worksteal --numprocesses $$(nproc)

torture: setup
	$(BIN)/frostline torture --seeds 1..1000

torture-aimed: setup
	$(BIN)/frostline torture --aimed --seeds 1..2000
	$(BIN)/frostline torture --aimed --seeds 1..100 --branches

# JOBS=2 needs less memory. ONLY="rosters losses" makes just those searches.
model:
	$(PYTHON) -m model $(addprefix --jobs=,$(JOBS)) $(ONLY)

fuzz: .venv/ready
	$(BIN)/python -m tests.fuzz

# ONLY="guided gossip" measures just those rows again.
peers: setup
	$(BIN)/python -m benchmarks.peers $(addprefix --only=,$(ONLY))

scale: setup
	$(BIN)/python -m benchmarks.scale

independent: setup
	$(BIN)/python checks/independent/main.py

outsider: setup
	OPENBLAS_NUM_THREADS=1 $(BIN)/python checks/outsider/main.py $(SEASONS)

clean:
	rm -rf .venv build runs src/*.egg-info src/frostline/coding/*.so
