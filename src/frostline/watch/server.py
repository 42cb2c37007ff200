"""The web application: the page, its state, and /metrics. It has no route that changes anything.

It serves no file of the watched folder, so no path can lead to a key.
"""

import csv
import io
from importlib.resources import files

import msgspec
from flask import Flask, Response, abort, request
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4

from frostline.assessment.view import View
from frostline.assessment.watcher import Watcher
from frostline.csv_files import as_text
from frostline.drone.coverage import name_spans
from frostline.errors import UserError
from frostline.formats.dates import minute_of
from frostline.report.page import template_environment
from frostline.watch.metrics import metrics_text
from frostline.watch.page_state import page_state

LOOPBACK = "127.0.0.1"

# A web page elsewhere can point a name of its own at loopback, and then read what is served there.
_TRUSTED_HOSTS = [LOOPBACK, "localhost"]
_HEADERS = {
    # plotly.js sets styles inline, but needs neither inline scripts nor eval.
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; connect-src 'self';"
    " style-src 'unsafe-inline'; img-src data: blob:; frame-ancestors 'none'",
    "Cross-Origin-Resource-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_SCRIPTS = {
    "plotly.js": files("plotly") / "package_data" / "plotly.min.js",
    **{name: files(__package__) / "templates" / name for name in ("watch.js", "patch.js", "keys.js")},
}
_UNAVAILABLE = 503


def application(watcher: Watcher) -> Flask:
    app = Flask(__name__, static_folder=None)
    app.config["TRUSTED_HOSTS"] = _TRUSTED_HOSTS
    templates = template_environment(__package__).overlay(trim_blocks=False)  # sentences span blocks
    templates.filters.update(
        name_spans=name_spans, date=minute_of, sentence=lambda text: text[:1].upper() + text[1:]
    )

    @app.get("/")
    def page() -> str:
        return templates.get_template("watch.html").render()

    @app.get("/<name>.js")
    def script(name: str) -> Response:
        return Response((_SCRIPTS.get(f"{name}.js") or abort(404)).read_bytes(), mimetype="text/javascript")

    @app.get("/state")
    def state() -> Response:
        """Nothing, if the page has `seen` this view already."""
        view = watcher.view()
        if request.args.get("seen") == view.version:
            return Response(status=204)
        said = page_state(watcher, view, templates, request.args)
        if watcher.has_met_damage and (later := watcher.view()) is not view:  # as it read those motes
            said = page_state(watcher, later, templates, request.args)
        return Response(msgspec.json.encode(said), mimetype="application/json")

    @app.get("/replace.csv")
    def replacements() -> Response:
        return Response(_replacements_csv(watcher.view()), mimetype="text/csv")

    @app.get("/metrics")
    def metrics() -> Response:
        return Response(metrics_text(watcher.view()), content_type=CONTENT_TYPE_PLAIN_0_0_4)

    @app.errorhandler(UserError)
    @app.errorhandler(OSError)
    def unreadable(error: Exception) -> Response:
        """Old figures must not pass for new ones, so the page warns and Prometheus's `up` falls to 0."""
        return Response(str(error), _UNAVAILABLE, mimetype="text/plain")

    @app.after_request
    def protect(response: Response) -> Response:
        response.headers.update(_HEADERS)
        return response

    return app


def _replacements_csv(view: View) -> str:
    text = io.StringIO()
    table = csv.writer(text, lineterminator="\n")
    table.writerow(["mote", "reason", "battery_percent", "battery_mv", "x", "y", *view.geography.columns()])
    for one in view.to_replace:
        place_m = view.places_m[one.mote]
        percent = one.battery_percent and round(one.battery_percent, 1)
        told = one.mote, one.defect and one.defect.value, percent, one.battery_mv
        where = map(as_text, view.geography.cells(one.mote, place_m))
        table.writerow([*told, *(place_m or (None, None)), *where])
    return text.getvalue()
