//! `/port/ocr-container-id`: returns a container number derived from the parameters' digest.

use std::time::Duration;

use nearfield_wire::canonical::Value;

use super::ExecutionPlan;

const RUNTIME_PER_CHUNK: Duration = Duration::from_millis(5);

pub(crate) fn plan_execution(params: &[u8], digest: &[u8; 32]) -> Result<ExecutionPlan, String> {
    let params = Value::parse(params).map_err(|error| error.to_string())?;
    let chunks = params.get("chunks").and_then(Value::as_array);
    let chunks = chunks.ok_or("invalid parameters: `chunks` must be an array of chunk digests")?;
    let answer = format!(r#""container_id":"{}""#, derive_container_number(digest));
    Ok(ExecutionPlan::new(
        RUNTIME_PER_CHUNK * chunks.len() as u32,
        answer,
    ))
}

/// Returns the ISO 6346 number that the OCR stand-in answers for parameters with this digest.
pub fn derive_container_number(params_sha256: &[u8; 32]) -> String {
    let owner_code = params_sha256[..3].iter().map(|byte| b'A' + byte % 26);
    let serial_number = params_sha256[3..9].iter().map(|byte| b'0' + byte % 10);
    let mut number: String = owner_code
        .chain([b'U'])
        .chain(serial_number)
        .map(char::from)
        .collect();
    number.push(compute_check_digit(&number));
    number
}

fn compute_check_digit(number: &str) -> char {
    let values = number.bytes().map(|byte| match byte {
        b'0'..=b'9' => u32::from(byte - b'0'),
        // Letters count up from 10 and skip the multiples of 11.
        _ => {
            let index = u32::from(byte - b'A');
            10 + index + index.div_ceil(10)
        }
    });
    let sum: u32 = values
        .enumerate()
        .map(|(index, value)| value << index)
        .sum();
    char::from(b'0' + (sum % 11 % 10) as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn check_digits_follow_iso_6346() {
        assert_eq!(compute_check_digit("CSQU305438"), '3');
        // A lone letter's check digit is its value modulo 11: B is 12, L is 23 and V is 34.
        assert_eq!(
            ["A", "B", "K", "L", "U", "V", "Z"].map(compute_check_digit),
            ['0', '1', '0', '1', '0', '1', '5']
        );
    }
}
