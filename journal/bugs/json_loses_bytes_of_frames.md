# Json loses bytes of frames

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The JSON of `tree` and `top` replaced bytes that are not UTF-8.

**Cause.** These strings had no base64 form.

**Fix.** `frame_base64` and `fields_base64` accompany such a string.

**Test.** `tests/cases/filters/json_loses_bytes_of_frames.sh`.
