"""The drone's archive in the formats of other tools: spreadsheets, `tsp`, NetCDF and QGIS."""
