# Tests that changed when titles came to stop a default

No fault test was changed or removed. One test of the reader was replaced:

| test | why | what replaces it |
| --- | --- | --- |
| `test_titles_never_matter`, in tests/inputs/test_descriptions.py | It required that a file titled `Soil depths in cm` or `Temperatures in Fahrenheit` be read as metres and °C, which is a wrong value. | The same titles, seeds and checks for a logger whose description has its unit and depths. tests/inputs/test_doubts_of_titles.py covers loggers with no such description. |
