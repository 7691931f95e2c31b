# A declared retry never completed a partial station request

- **Found by** a model that tested joint control: every retry gave `partial`, "send it again".
- **Cause.** One id could name only one unit's version, and `partial` hid the expiry.
- **Fix.** An id in a station's mode names the highest version of the plant, which no unit may have passed. An expiry is reported as such.
- **Cost.** A gateway remembers 16 replaced versions for each unit; an id that names an older one expires.
- **Test.** `StationTarget.DeclaredRetryCompletesAPartialRequest`.
