"""The same motes on ns-3 and on our own radio. __main__.py says how it is used."""
