# `make docs` gathers the pages, and builds this site from them.
site_name: Frostline vault
docs_dir: build/pages
site_dir: build/site
use_directory_urls: false  # so that it opens from a folder, with no server

theme:
  name: material
  font: false  # it would be fetched from the web
  features: [content.code.copy, navigation.footer, navigation.sections]

extra_css: [docs/site.css]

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

not_in_nav: /journal/**/*.md  # its first page lists them

nav:
  - Start:
      - README.md
      - docs/tutorial.md
  - Run a survey:
      - docs/planning.md
      - docs/deploy.md
      - docs/loggers.md
      - docs/drone.md
      - docs/archive.md
      - docs/gateway.md
      - docs/data.md
      - docs/upgrading.md
      - docs/simulate.md
  - Why to trust it:
      - docs/promises.md
      - docs/design.md
      - docs/seal.md
  - Reference:
      - docs/formats.md
      - docs/porting.md
      - docs/results.md
      - docs/known-issues.md
      - CHANGELOG.md
  - For contributors:
      - CONTRIBUTING.md
      - journal/README.md
      - Checks and benchmarks:
          - checks/README.md
          - checks/promises.md
          - checks/checker.md
          - checks/suspects.md
          - model/README.md
          - benchmarks/README.md
          - benchmarks/radio.md
          - rivals/README.md
