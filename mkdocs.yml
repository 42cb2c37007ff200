# `make docs` gathers the pages, and builds this site from them.
site_name: Frostline vault
docs_dir: build/pages
site_dir: build/site
use_directory_urls: false  # so that it opens from a folder, with no server

theme:
  name: material
  font: false  # it would be fetched from the web
  features: [content.code.copy, navigation.footer, navigation.sections]

plugins: [search]

validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn

# The pages are written for GitHub, so its lists and its anchors must work here too.
markdown_extensions:
  - mdx_breakless_lists
  - toc:
      permalink: true
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}
  - pymdownx.highlight
  - pymdownx.superfences:
      custom_fences:
        - {name: mermaid, class: mermaid, format: !!python/name:pymdownx.superfences.fence_code_format ""}

not_in_nav: /journal/*.md  # its first page lists them

nav:
  - Start:
      - README.md
      - docs/promises.md
      - docs/glossary.md
      - docs/known-issues.md
  - Plan a survey:
      - docs/planning.md
      - docs/gis.md
      - docs/settings.md
  - In the field:
      - docs/deploy.md
      - docs/loggers.md
      - docs/sites.md
      - docs/upkeep.md
      - docs/drone.md
      - docs/threats.md
  - See the results:
      - docs/analysis.md
      - docs/watch.md
      - docs/report.md
      - docs/exports.md
  - Rehearse:
      - docs/live.md
      - docs/scenarios.md
      - docs/radio.md
      - docs/processes.md
      - docs/hosts.md
  - How it works:
      - docs/design.md
      - docs/seal.md
      - docs/store.md
      - docs/link-layer.md
      - docs/stability.md
      - docs/time.md
      - docs/freshness.md
  - Port it:
      - docs/small-board.md
      - docs/coprocessor.md
      - docs/formats.md
      - docs/pcap.md
  - The evidence:
      - docs/results.md
      - docs/checking.md
      - checks/README.md
      - checks/promises.md
      - checks/suspects.md
      - docs/model.md
      - docs/sweeps.md
      - docs/weathers.md
      - docs/cliffs.md
      - docs/peers.md
      - rivals/README.md
      - docs/scale.md
      - benchmarks/README.md
      - journal/README.md
  - Work on it:
      - CONTRIBUTING.md
      - docs/testbed.md
      - docs/record.md
      - CHANGELOG.md
