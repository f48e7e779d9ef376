use nearfield_wire::compute_sha256;

use super::*;

const BOUNDARY: &str = "edge";
/// Has a preamble, transport padding, an empty blob, prefixes of the delimiter and an epilogue.
const BODY: &[u8] = b"preamble\r\n--edge \t\r\n\
    Content-Disposition: form-data; filename=\"params\"; name=\"a\"\r\n\r\n\
    --edge+\r\n\r\n--edg\r\n--edg\r\r\n--edge\r\n\
    content-disposition: form-data; name=params\r\n\r\n{}\r\n--edge\r\n\
    Content-Type: image/png\r\n\r\n\r\n--edge--\r\nepilogue\r\n--edge\r\n";

fn parse_batches<'a>(batches: impl IntoIterator<Item = &'a [u8]>) -> Option<(Bytes, Blobs)> {
    let mut parser = MultipartParser::new(BOUNDARY.into());
    let mut prefix = Vec::new();
    for batch in batches {
        prefix.extend(batch);
        parser.parse_prefix(prefix.clone().into()).ok()?;
    }
    parser.into_parts(prefix.len()).ok()
}

async fn parse_with_multer(body: Vec<u8>) -> Option<(Bytes, Blobs)> {
    let mut multipart = Multipart::new(stream::iter([Ok::<_, Infallible>(body)]), BOUNDARY);
    let (mut params, mut blobs) = (Vec::new(), Vec::new());
    while let Some(part) = multipart.next_field().await.ok()? {
        let is_params = part.name() == Some(PARAMS_PART_NAME);
        let content = part.bytes().await.ok()?;
        if is_params {
            params.push(content);
        } else {
            blobs.push((compute_sha256(&content), content));
        }
    }
    let [params] = params.try_into().ok()?;
    Some((params, blobs))
}

#[test]
fn parts_do_not_depend_on_the_split_offsets() {
    let blobs = [&b"--edge+\r\n\r\n--edg\r\n--edg\r"[..], b""];
    let blobs = blobs.map(|blob| (compute_sha256(blob), Bytes::from(blob)));
    let expected = Some((Bytes::from("{}"), blobs.into()));
    for end in 0..=BODY.len() {
        for start in 0..=end {
            let batches = [&BODY[..start], &BODY[start..end], &BODY[end..]];
            assert_eq!(parse_batches(batches), expected, "offsets {start}, {end}");
        }
    }
}

#[test]
fn truncated_and_mutated_bodies_have_the_same_outcome_as_in_multer() {
    for index in 0..BODY.len() {
        let (prefix, suffix) = (&BODY[..index], &BODY[index + 1..]);
        let replacements = ["", "-", " ", "x", "\r", "\n", "\0", "--", "\r\n--edge"];
        let bodies = replacements.map(|text| [prefix, text.as_bytes(), suffix].concat());
        for body in bodies.into_iter().chain([prefix.to_vec()]) {
            if body
                .windows(5)
                .any(|bytes| matches!(bytes, b"e\r\n\r\n" | b"\t\r\n\r\n"))
            {
                // multer drops the start of a part without headers. The next test covers that part.
                continue;
            }
            let expected = parse_with_multer(body.clone()).now_or_never().unwrap();
            for batch_bytes in [1, 2, 7, 64, 1024] {
                assert_eq!(
                    parse_batches(body.chunks(batch_bytes)),
                    expected,
                    "{} in batches of {batch_bytes} bytes",
                    body.escape_ascii()
                );
            }
        }
    }
}

#[test]
fn part_without_headers_is_refused() {
    let mut parser = MultipartParser::new(BOUNDARY.into());
    let outcome = parser.parse_prefix("--edge\r\n\r\nfirst\r\n\r\nsecond\r\n--edge--".into());
    assert_eq!(outcome.unwrap_err().code, ErrorCode::InvalidParams);
}
