# YAML values are read by the type of their field

**Problem.** `name: 0123` became `83`, `2027.10` became `2027.1`, and `max_connections: 16.384` became 16. `retention: 7d` failed without a field or line.
goccy/go-yaml guesses each scalar's type from its text, and then converts that value to the field's type.

| Option | Result |
| --- | --- |
| go.yaml.in/yaml/v3 | By its source, it keeps a string's text but also truncates a fraction into an integer, so it needs the same check |
| goccy's `CustomUnmarshaler` | It matches exact types, so every named string type needs one, and it gets neither the line nor the field |
| Wrapper types in each configuration | Changes the public `client.Config`, and a new field is unsafe by default |
| One pass over the syntax tree beside the target's type | Chosen. The library still parses and fills the target |

An integer is decimal digits only. `16.000` is refused because it means 16,000 in some locales, and `0123` because YAML 1.1 and 1.2 disagree on it.
The pass expands aliases, because one anchor may serve a string and a number. It refuses tags other than `!!str`, which replaces a `recover` around a panic of the library.

A publisher list had a similar fault: of the columns `Name` and `Publisher`, the first won. Preferring `Publisher` would be another guess, so two candidates for the name or the key are an error.
The JSON Lines decoder already refused numbers for strings, fractions for integers, and repeated names.
