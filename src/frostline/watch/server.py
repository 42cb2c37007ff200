"""The web application: the page, its state, and /metrics. It has no route that changes anything.

It serves no file of the watched folder, so no path can lead to a key.
"""

import csv
import io
import secrets
from importlib.resources import files
from math import inf

import msgspec
from flask import Flask, Response, abort, request
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4

from frostline.assessment.risks import MADE_GOOD
from frostline.assessment.view import View
from frostline.assessment.watcher import Watcher
from frostline.csv_files import as_text
from frostline.drone.coverage import name_spans
from frostline.errors import UserError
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
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_SCRIPTS = {
    "plotly.js": files("plotly") / "package_data" / "plotly.min.js",
    **{name: files(__package__) / "templates" / name for name in ("watch.js", "patch.js", "keys.js")},
}
_FORBIDDEN, _UNAVAILABLE = 403, 503
_NO_TOKEN = "This needs the token. Open the whole address that `frostline watch` printed when it started."


def application(watcher: Watcher, token: str | None) -> Flask:
    """Build the Flask application for `watcher`. With no `token`, every user of the machine can read it."""
    app = Flask(__name__, static_folder=None)
    app.config["TRUSTED_HOSTS"] = _TRUSTED_HOSTS
    templates = template_environment(__package__).overlay(trim_blocks=False)  # sentences span blocks
    templates.filters.update(name_spans=name_spans, sentence=lambda text: text[:1].upper() + text[1:])

    templates.globals.update(inf=inf, made_good=MADE_GOOD, query=f"?token={token}" if token else "")

    @app.before_request
    def require_the_token() -> Response | None:
        """Refuse any request that lacks the token, except for the page's scripts.

        Those hold nothing of the survey, and the browser cannot add the token when it loads them.
        """
        if token is None or request.endpoint == "script":
            return None
        given = request.args.get("token") or (request.authorization and request.authorization.token) or ""
        if secrets.compare_digest(given.encode(), token.encode()):
            return None
        return Response(_NO_TOKEN, _FORBIDDEN, mimetype="text/plain")

    @app.get("/")
    def page() -> str:
        return templates.get_template("watch.html").render()

    @app.get("/<name>.js")
    def script(name: str) -> Response:
        return Response((_SCRIPTS.get(f"{name}.js") or abort(404)).read_bytes(), mimetype="text/javascript")

    @app.get("/state")
    def state() -> Response:
        """Serve the page's state as JSON, or an empty reply if the page has `seen` this version already."""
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
        """Answer with an error if the data cannot be read, so that old figures do not pass for new ones.

        The page then warns, and Prometheus's `up` falls to 0.
        """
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
