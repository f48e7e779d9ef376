use nearfield_wire::*;
use proptest::collection::vec;
use proptest::prelude::*;

fn parse_name(text: &str) -> FunctionName {
    text.parse().unwrap()
}

fn encode_interest(token: &[u8], identity: IdentityRef<'_>, lifetime_ms: Option<u64>) -> Vec<u8> {
    let mut frame = Vec::new();
    let digest = &compute_parameters_digest(identity.params);
    OutgoingInterest {
        token,
        flags: InterestFlags::NATIVE,
        options: Default::default(),
        identity,
        digest,
        lifetime_ms,
    }
    .encode(&mut frame);
    frame
}

fn create_trace() -> Trace<'static> {
    let mut stage_times = StageTimes::default();
    stage_times.add_duration(Stage::Run, std::time::Duration::from_millis(20));
    Trace {
        source: Source::Stored,
        node: "compute-1",
        stage_times,
        age_seconds: Some(300),
    }
}

#[test]
fn options_round_trip_outside_the_name() {
    let function = parse_name("/port/ocr");
    let identity = IdentityRef {
        function: function.as_bytes(),
        version: b"",
        params: b"\xa0",
    };
    let inputs = [
        ([1; 32], vec![7; 70_000].into()),
        ([2; 32], Vec::new().into()),
    ];
    let options = InterestOptions {
        traceparent: nearfield_wire::Traceparent::parse_header(format!(
            "00-{:032x}-{:016x}-01",
            7, 8
        )),
        references: b"references",
        method: Method::Cancel,
        priority: Priority::Low,
        caller: u64::MAX,
        depth: 3,
        upload_window: 3 << 20,
        timestamp_ns: 5 << 40,
        version: b"v2",
        attachments: Attachments::new(&inputs).unwrap(),
    };
    let flags = InterestFlags::all();
    let digest = &compute_parameters_digest(identity.params);
    let mut frame = Vec::new();
    OutgoingInterest {
        token: b"t",
        flags,
        options,
        identity,
        digest,
        lifetime_ms: None,
    }
    .encode(&mut frame);
    let Ok(Packet::Interest(interest)) = Packet::parse(&frame) else {
        panic!("not an Interest")
    };
    assert_eq!((interest.options, interest.flags), (options, flags));
    let plain_frame = encode_interest(b"t", identity, None);
    assert_eq!(
        Envelope::parse(&frame).unwrap().1,
        Envelope::parse(&plain_frame).unwrap().1
    );
    assert_eq!(
        Attachments::new(&[([0; 32], vec![0; limits::MAX_ATTACHED_BYTES + 1].into())]),
        None
    );
}

proptest! {
    #[test]
    fn interest_round_trips(token in vec(any::<u8>(), 0..=32), params in vec(any::<u8>(), 0..700), lifetime_ms: u64) {
        let function = parse_name("/port/ocr");
        let identity = IdentityRef { function: function.as_bytes(), version: b"v1", params: &params };
        let frame = encode_interest(&token, identity, Some(lifetime_ms));
        assert_eq!(tlv::get_frame_length(&frame), Some(frame.len()));
        let Ok(Packet::Interest(interest)) = Packet::parse(&frame) else { panic!("not an Interest") };
        assert_eq!((interest.token, interest.lifetime_ms), (&token[..], lifetime_ms));
        assert_eq!(interest.get_identity(), Some(identity));
        assert!(interest.has_valid_digest() && interest.is_unsigned());
        assert_eq!(identity.compute_key().get_shard(), get_shard(interest.digest.unwrap()));
        let head = &frame[..frame.len() - params.len()];
        assert_eq!(Packet::recover_token_and_name(head), (interest.token, interest.name));
    }

    #[test]
    fn data_round_trips(token in vec(any::<u8>(), 0..=32), bytes in vec(any::<u8>(), 0..700), load: Option<u32>, is_reference: bool) {
        let function = parse_name("/port/ocr");
        let identity = IdentityRef { function: function.as_bytes(), version: b"v1", params: &bytes };
        let content = if is_reference { Content::Reference(BlobReference::from_content(&bytes)) } else { Content::Inline(&bytes) };
        let data = Data { token: &token, load, trace: is_reference.then(create_trace), name: function.as_bytes(), identity, content };
        for signature in [Signature::Null, Signature::DigestSha256] {
            let mut frame = Vec::new();
            data.encode(&mut frame, signature);
            assert_eq!(Packet::parse(&frame), Ok(Packet::Data(data)));
            assert!(Packet::parse(&frame[..frame.len() - 1]).is_err());
        }
    }

    #[test]
    fn message_round_trips(params in vec(any::<u8>(), 0..70_000)) {
        let identity = IdentityRef { function: b"f", version: b"1", params: &params }.to_identity();
        let mut buffer = vec![0xff];
        encode_message(&mut buffer, Channel::Replica, &identity);
        let Ok(Packet::Message(Channel::Replica, payload)) = Packet::parse(&buffer[1..]) else { panic!("not a message") };
        assert_eq!(decode_message(payload), Ok(identity));
    }
}

#[test]
fn nack_carries_every_error_code() {
    for code in ErrorCode::ALL {
        let failure = Failure::new(code, "text with \"quotes\"\n").with_node("compute-1");
        let mut frame = Vec::new();
        Nack {
            token: b"t",
            load: None,
            name: &[],
            body: &failure.to_json(),
        }
        .encode(&mut frame, Signature::Null);
        let Ok(Packet::Nack(nack)) = Packet::parse(&frame) else {
            panic!("not a Nack")
        };
        assert_eq!(nack.parse_failure(), failure);
        assert_eq!(serde_json::to_value(code).unwrap(), code.as_str());
    }
}

#[test]
fn moving_a_byte_between_fields_changes_identity_and_key() {
    let identities = [
        IdentityRef {
            function: b"ab",
            version: b"c",
            params: b"d",
        },
        IdentityRef {
            function: b"a",
            version: b"bc",
            params: b"d",
        },
        IdentityRef {
            function: b"a",
            version: b"b",
            params: b"cd",
        },
    ];
    for (index, left) in identities.iter().enumerate() {
        for right in &identities[index + 1..] {
            assert_ne!(left.to_identity(), right.to_identity());
            assert_ne!(left.compute_key(), right.compute_key());
        }
    }
}

#[test]
fn unknown_fields_follow_the_critical_bit() {
    assert!(matches!(
        Packet::parse(&[5, 7, 7, 3, 8, 1, b'f', 140, 0]),
        Ok(Packet::Interest(_))
    ));
    assert_eq!(
        Packet::parse(&[5, 7, 7, 3, 8, 1, b'f', 141, 0]),
        Err(PacketError::UnexpectedType(141))
    );
    assert_eq!(Packet::parse(&[100, 0]), Ok(Packet::Idle));
}

#[test]
fn prefixes_match_whole_components() {
    let peer = Peer {
        prefixes: Some(vec![parse_name("/port/ocr")]),
        ..Peer::new_device("crane")
    };
    assert!(peer.may_request(parse_name("/port/ocr/front").as_bytes()));
    assert!(!peer.may_request(parse_name("/port/ocr-admin").as_bytes()));
    assert!(!peer.may_request(parse_name("/port").as_bytes()));
}

#[test]
fn invalid_names_are_refused_and_foreign_bytes_are_escaped() {
    for text in [
        "",
        "port",
        "/port//ocr",
        "/port/..",
        "/port/o cr",
        &"/a".repeat(600),
    ] {
        assert!(text.parse::<FunctionName>().is_err(), "{text:?}");
    }
    assert_eq!(format_name(&[8, 3, b'a', b'\n', b'<']), "/a%0A%3C");
}

#[test]
fn element_order_hop_limit_and_link_headers_follow_the_packet_format() {
    let encode = |tlv_type, value: &[u8]| {
        let mut element = Vec::new();
        tlv::write_element(&mut element, tlv_type, value);
        element
    };
    let classify = |headers: &[u8], fields: &[u8]| {
        let interest = encode(5, &[&encode(7, &encode(8, b"f")), fields].concat());
        let frame = encode(100, &[headers, &encode(80, &interest)].concat());
        Packet::parse(&frame).map(|packet| matches!(packet, Packet::Interest(_)))
    };
    let (must_be_fresh, nonce) = (encode(18, &[]), encode(10, &[0; 4]));
    assert_eq!(
        classify(&[], &[&must_be_fresh[..], &nonce].concat()),
        Ok(true)
    );
    assert_eq!(
        classify(&[], &[nonce, must_be_fresh].concat()),
        Err(PacketError::UnexpectedType(18))
    );
    assert_eq!(
        classify(&[], &encode(34, &[0])),
        Err(PacketError::HopLimitReached)
    );
    assert_eq!(
        classify(&[encode(82, &[0]), encode(83, &[1])].concat(), &[]),
        Ok(true)
    );
    assert_eq!(
        classify(&encode(83, &[2]), &[]),
        Err(PacketError::UnexpectedType(83))
    );
    assert_eq!(classify(&encode(800, &[]), &[]), Ok(false));
}
