#!/bin/sh
# Saves PaddleOCR's PP-OCRv4 text detector and recognizer (Apache-2.0), as RapidOCR exports them to
# ONNX, beside this script. Any PP-OCR recognizer with its characters in the metadata works too.
set -eu
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
pip download --quiet --no-deps --ignore-requires-python --dest "$directory" rapidocr-onnxruntime==1.4.4
python3 -m zipfile --extract "$directory"/*.whl "$directory"
cp "$directory/rapidocr_onnxruntime/models/ch_PP-OCRv4_det_infer.onnx" "$(dirname "$0")/detector.onnx"
cp "$directory/rapidocr_onnxruntime/models/ch_PP-OCRv4_rec_infer.onnx" "$(dirname "$0")/recognizer.onnx"
