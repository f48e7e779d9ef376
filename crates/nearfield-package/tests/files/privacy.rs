//! No package contains a cluster's credentials or node data.

use std::io::Write;
use std::os::unix::fs::symlink;

use flate2::Compression;
use flate2::write::GzEncoder;
use nearfield_package::CHUNK_BYTES;
use nearfield_transport::security::CredentialsDirectory;

use super::*;

fn compress_text(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[track_caller]
fn assert_refused(directory: &Path, files: &[&str]) {
    let error = list_paths(directory, files).unwrap_err();
    assert!(error.contains("credentials"), "{files:?}: {error}");
}

#[test]
fn wildcards_skip_credentials_and_node_data_and_names_are_refused() {
    let root = create_directory(&[
        "app/main.py",
        "app/logs/format.py",
        "app/data/cluster.toml",
        "app/data/logs/edge-0.log",
        "app/data/nodes/edge-0/notes",
        "app/old-controller/raft-state",
        "app/copy/format",
        "app/copy/log-0",
        "app/copy/tree/tables/1",
        "disk/host-lock.json",
        "disk/store/log-1",
    ]);
    let directory = root.path().join("app");
    let credentials = CredentialsDirectory::new(directory.join("renamed"));
    credentials.create(&[], false).unwrap();
    symlink("../disk/store", directory.join("linked")).unwrap();
    symlink("renamed/admin.token", directory.join("notes.txt")).unwrap();
    for glob in ["**", "*", "**/*"] {
        let paths = list_paths(&directory, &[glob]).unwrap();
        assert_eq!(paths, "logs/format.py main.py", "{glob}");
    }
    for glob in [
        "renamed",
        "renamed/token.key",
        "linked/log-1",
        "notes.txt",
        "data/logs",
    ] {
        assert_refused(&directory, &[glob]);
    }
    // A function's directory may be the cluster's own.
    assert_eq!(
        list_paths(&directory.join("data"), &["**"]).unwrap(),
        "cluster.toml"
    );
}

#[test]
fn a_key_or_token_is_refused_under_any_name_and_at_any_offset() {
    let (source, directory) = (TempDir::new().unwrap(), create_directory(&["main.py"]));
    let credentials = CredentialsDirectory::new(source.path());
    credentials.create(&[], false).unwrap();
    let path = directory.path().join("model.bin");
    for name in [
        "authority.key",
        "token.key",
        "admin.pem",
        "admin.token",
        "call.token",
    ] {
        let text = fs::read_to_string(source.path().join(name)).unwrap();
        let padding = " ".repeat(CHUNK_BYTES as usize - 40);
        for content in [format!("KEY = {text:?}"), padding + &text, text] {
            for content in [compress_text(&content), content.into()] {
                fs::write(&path, content).unwrap();
                assert_refused(directory.path(), &["**"]);
            }
        }
    }
    assert_eq!(
        list_paths(directory.path(), &["**", "!*.bin"]).unwrap(),
        "main.py"
    );

    let other_token = format!("eyJhbGciOiJFZERTQSJ9.eyJzdWIiOiJhIn0.{}", "A".repeat(86));
    let parser_source = "HEADER = '-----BEGIN PRIVATE KEY-----'".to_owned();
    for content in [
        credentials.read_authority().unwrap(),
        other_token,
        parser_source,
    ] {
        let archive = compress_text(&content);
        for content in [archive[..20].to_vec(), archive, content.into()] {
            fs::write(&path, content).unwrap();
            assert_eq!(
                list_paths(directory.path(), &["*.bin"]).unwrap(),
                "model.bin"
            );
        }
    }
}

fn wrap_content(content: &[u8], format: &str) -> Vec<u8> {
    match format {
        "zip" => {
            let mut writer = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
            writer
                .start_file("member", zip::write::SimpleFileOptions::default())
                .unwrap();
            writer.write_all(content).unwrap();
            writer.finish().unwrap().into_inner()
        }
        "tar" => {
            let (mut builder, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
            header.set_size(content.len() as u64);
            builder.append_data(&mut header, "member", content).unwrap();
            builder.into_inner().unwrap()
        }
        "xz" => {
            let mut writer =
                lzma_rust2::XzWriter::new(Vec::new(), lzma_rust2::XzOptions::with_preset(0))
                    .unwrap();
            writer.write_all(content).unwrap();
            writer.finish().unwrap()
        }
        "bz2" => {
            let mut writer = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
            writer.write_all(content).unwrap();
            writer.finish().unwrap()
        }
        "zst" => zstd::encode_all(content, 0).unwrap(),
        "skippable" => [b"\x50\x2a\x4d\x18\0\0\0\0", content].concat(),
        "long" => {
            let mut writer = zstd::Encoder::new(Vec::new(), 1).unwrap();
            writer.window_log(28).unwrap();
            writer.write_all(content).unwrap();
            writer.finish().unwrap()
        }
        "truncated" => content[..content.len() - 30].into(),
        "pyz" => [b"#!/usr/bin/env python3\n", content].concat(),
        "elf" => [b"\x7fELF", content].concat(),
        _ => panic!("unknown format {format}"),
    }
}

#[test]
fn a_credential_is_refused_in_archives_and_executables_but_a_library_may_have_other_keys() {
    let (own, other) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    for directory in [&own, &other] {
        CredentialsDirectory::new(directory.path())
            .create(&[], false)
            .unwrap();
    }
    for (name, formats, is_library) in [
        ("saved", "zip", false),
        ("saved", "tar.xz", false),
        ("saved", "tar.bz2", false),
        ("saved", "tar.zst", false),
        ("saved", "zip.pyz", false),
        ("saved", "zip.tar.xz.zip", false),
        ("saved", "tar.zst.skippable", false),
        ("saved", "tar.long", false),
        ("saved", "zip.pyz.tar.xz", false),
        ("saved", "pyz.tar.xz", false),
        ("saved", "zip.truncated", false),
        ("tool", "elf", true),
        ("saved", "elf.tar.xz", true),
        ("a-1-py3-none-any.whl", "zip", true),
    ] {
        for (path, is_refused) in [
            (own.path().join("authority.key"), true),
            (own.path().join("token.key"), true),
            (own.path().join("authority.pem"), false),
            (other.path().join("call.token"), true),
            (other.path().join("authority.key"), !is_library),
        ] {
            let directory = TempDir::new().unwrap();
            // A compressor stores a short random text unchanged.
            let text = fs::read(&path).unwrap().repeat(10);
            let content = formats
                .split('.')
                .fold(text, |content, format| wrap_content(&content, format));
            fs::write(directory.path().join(name), content).unwrap();
            let config = declare_function(directory.path(), &[], Some(&["*"]));
            let result = FileScanner::new(Some(own.path())).scan_function(&config);
            assert_eq!(result.is_err(), is_refused, "{path:?} in {formats}");
        }
    }
}

#[test]
fn only_a_new_versions_archives_are_decompressed() {
    let (credentials, directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    CredentialsDirectory::new(credentials.path())
        .create(&[], false)
        .unwrap();
    let text = fs::read(credentials.path().join("authority.key"))
        .unwrap()
        .repeat(10);
    let path = directory.path().join("model");
    fs::write(&path, wrap_content(&text, "bz2")).unwrap();
    let config = declare_function(directory.path(), &[], Some(&["*"]));
    let versions = [scan_declaration(&config).to_version().unwrap()];
    let scanner = FileScanner::default();
    let finds_key = |versions| {
        LocalDeclaration::rescan(config.clone(), &scanner, versions)
            .refusal
            .is_some()
    };
    assert!(!finds_key(&versions));
    assert!(finds_key(&[]));
    fs::write(&path, wrap_content(&text, "xz")).unwrap();
    assert!(finds_key(&versions));
}

#[test]
fn a_credential_is_refused_in_the_declaration() {
    let (credentials, directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    (CredentialsDirectory::new(credentials.path()).create(&[], false)).unwrap();
    for (name, is_refused) in [
        ("call.token", true),
        ("token.key", true),
        ("authority.pem", false),
    ] {
        let text = fs::read_to_string(credentials.path().join(name)).unwrap();
        let in_command =
            declare_function(directory.path(), &["tool", &format!("--key={text}")], None);
        let mut in_environment = declare_function(directory.path(), &["tool"], None);
        in_environment.environment.insert("KEY".into(), text);
        for config in [in_command, in_environment] {
            let refusal = scan_declaration(&config).refusal.unwrap_or_default();
            assert_eq!(refusal.contains("`secrets`"), is_refused, "{name}");
        }
    }
}
