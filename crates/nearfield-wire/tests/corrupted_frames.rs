//! The parser on corrupted frames. `fuzz/` explores further, with coverage guidance.

use nearfield_wire::{
    Content, Data, FunctionName, IdentityRef, InterestFlags, OutgoingInterest, Packet, Signature,
    compute_parameters_digest, tlv,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

/// Returns an Interest and a Data for `params`.
fn encode_frames(token: &[u8], params: &[u8]) -> [Vec<u8>; 2] {
    let function: FunctionName = "/port/ocr-container-id".parse().unwrap();
    let identity = IdentityRef {
        function: function.as_bytes(),
        version: b"1",
        params,
    };
    let (digest, flags) = (&compute_parameters_digest(params), InterestFlags::empty());
    let (mut interest, mut data) = (Vec::new(), Vec::new());
    OutgoingInterest {
        token,
        flags,
        options: Default::default(),
        identity,
        digest,
        lifetime_ms: Some(2_000),
    }
    .encode(&mut interest);
    Data {
        token,
        load: None,
        trace: None,
        name: identity.function,
        identity,
        content: Content::Inline(b"result"),
    }
    .encode(&mut data, Signature::Null);
    [interest, data]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn truncated_and_extended_frames_are_refused(token in vec(any::<u8>(), 0..9), params in vec(any::<u8>(), 0..300), index: Index) {
        for mut frame in encode_frames(&token, &params) {
            prop_assert!(Packet::parse(&frame[..index.index(frame.len())]).is_err());
            frame.push(0);
            prop_assert!(Packet::parse(&frame).is_err());
        }
    }

    #[test]
    fn corruption_never_yields_other_parameters_under_a_valid_digest(
        token in vec(any::<u8>(), 0..9),
        params in vec(any::<u8>(), 1..20),
        corruptions in vec(any::<(Index, u8)>(), 1..4),
    ) {
        for mut frame in encode_frames(&token, &params) {
            for (index, byte) in &corruptions {
                *index.get_mut(&mut frame) = *byte;
            }
            Packet::recover_token_and_name(&frame);
            let Ok(packet) = Packet::parse(&frame) else { continue };
            prop_assert_eq!(tlv::get_frame_length(&frame), Some(frame.len()));
            if let Packet::Interest(interest) = packet && interest.digest.is_some() && interest.has_valid_digest() {
                prop_assert_eq!(interest.params, &params);
            }
        }
    }
}
