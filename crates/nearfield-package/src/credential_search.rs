//! Recognizes a cluster's keys and tokens by their bytes, also inside archives.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, Write};
use std::path::Path;
use std::sync::LazyLock;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use regex::bytes::{Captures, Regex};
use walkdir::WalkDir;

/// Exceeds the length of a key's header and of a token.
const MAX_CREDENTIAL_BYTES: usize = 32 << 10;
/// A key's first line has at least 12 secret bytes, and so identifies it.
const PEM_LINE_BYTES: usize = 64;
const READ_BYTES: u64 = 1 << 20;
/// Each archive and each compression is a level, so a `.tar.gz` file has two.
const MAX_NESTING_DEPTH: usize = 8;
const HEADER_BYTES: u64 = 512;
/// The largest window of `zstd --long`.
const MAX_ZSTANDARD_WINDOW_LOG: u32 = if usize::BITS == 64 { 31 } else { 30 };

/// Matches a P-256 or Ed25519 key in PKCS #8, which are the kinds that a cluster has, or a JSON Web
/// Token with an Ed25519 signature. The key may be in a string literal.
static CREDENTIAL_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    let key = r"BEGIN PRIVATE KEY-----(?:\s|\\[nr])*(?<key>M...AgEAMBMGByqGSM49AgEGCCqGSM49AwEH|M..CAQ[AE]wBQYDK2VwBCIEI)";
    let token = r"\.(?<claims>eyJ[\w-]+)\.[\w-]{86}";
    Regex::new(&format!("(?-u){key}|{token}")).expect("the pattern is valid")
});

#[derive(Clone, Copy, PartialEq)]
enum Format {
    Elf,
    Zip,
    Tar,
    Gzip,
    Bzip2,
    Xz,
    Zstandard,
    /// A Python zip application starts with the line that names its interpreter.
    Script,
}

/// Each format's magic number, and its offset.
const SIGNATURES: [(Format, &[u8], usize); 9] = [
    (Format::Elf, b"\x7fELF", 0),
    (Format::Zip, b"PK\x03\x04", 0),
    (Format::Gzip, b"\x1f\x8b\x08", 0),
    (Format::Bzip2, b"1AY&SY", 4),
    (Format::Xz, b"\xfd7zXZ\0", 0),
    (Format::Zstandard, b"\x28\xb5\x2f\xfd", 0),
    (Format::Tar, b"ustar", 257),
    // A skippable frame, as `pzstd` writes. Its first byte varies.
    (Format::Zstandard, b"\x2a\x4d\x18", 1),
    (Format::Script, b"#!", 0),
];

fn detect_format(header: &[u8]) -> Option<Format> {
    (SIGNATURES.iter()).find_map(|&(format, magic, offset)| {
        header.get(offset..)?.starts_with(magic).then_some(format)
    })
}

fn get_key_line<'a>(content: &'a [u8], captures: &Captures) -> Option<&'a [u8]> {
    content[captures.name("key")?.start()..].get(..PEM_LINE_BYTES)
}

/// Every method blocks.
#[derive(Default)]
pub(crate) struct CredentialSearch {
    /// The first line of each key in the cluster's credentials directory.
    cluster_keys: HashSet<Vec<u8>>,
}

impl CredentialSearch {
    pub fn new(credentials_directory: Option<&Path>) -> Self {
        let mut cluster_keys = HashSet::new();
        let entries = credentials_directory
            .into_iter()
            .flat_map(WalkDir::new)
            .flatten();
        for entry in entries.filter(|entry| entry.path().is_file()) {
            let content = fs::read(entry.path()).unwrap_or_default();
            let matches = CREDENTIAL_PATTERN.captures_iter(&content);
            cluster_keys.extend(
                matches.filter_map(|captures| get_key_line(&content, &captures).map(Vec::from)),
            );
        }
        Self { cluster_keys }
    }

    /// Starts a search of one file's own bytes.
    pub fn create_window(&self, is_library: bool) -> SearchWindow<'_> {
        SearchWindow {
            search: self,
            is_library,
            bytes: Vec::new(),
            has_credential: false,
        }
    }

    /// Returns whether `path` is an archive or a compressed file with a credential.
    pub fn search_archive(&self, path: &Path) -> io::Result<bool> {
        let mut header = Vec::new();
        File::open(path)?
            .take(HEADER_BYTES)
            .read_to_end(&mut header)?;
        let (file, is_library) = (
            File::open(path)?,
            is_wheel(path.as_os_str().as_encoded_bytes()),
        );
        match detect_format(&header) {
            Some(Format::Zip | Format::Script) => self.search_zip(file, is_library, 1),
            None | Some(Format::Elf) => Ok(false),
            Some(_) => self.search_stream(&mut BufReader::new(file), is_library, 0),
        }
    }

    /// Damaged content is searched up to the damage. Only a temporary file's errors are returned.
    fn search_stream(
        &self,
        reader: &mut dyn Read,
        is_library: bool,
        depth: usize,
    ) -> io::Result<bool> {
        let header = read_bytes(reader, HEADER_BYTES);
        let format = detect_format(&header).filter(|_| depth < MAX_NESTING_DEPTH);
        let mut reader = header.as_slice().chain(reader);
        let mut decoder: Box<dyn Read> = match format {
            None | Some(Format::Elf) => {
                let mut window = self.create_window(is_library);
                iter_chunks(&mut reader).for_each(|chunk| window.search_bytes(&chunk));
                return Ok(window.has_credential);
            }
            Some(format @ (Format::Zip | Format::Script)) => {
                let mut file = tempfile::spooled_tempfile(READ_BYTES as usize);
                let mut window = self.create_window(is_library);
                for chunk in iter_chunks(&mut reader) {
                    file.write_all(&chunk)?;
                    if format == Format::Script {
                        window.search_bytes(&chunk);
                    }
                }
                return Ok(window.has_credential || self.search_zip(file, is_library, depth + 1)?);
            }
            Some(Format::Tar) => return self.search_tar(&mut reader, is_library, depth + 1),
            Some(Format::Gzip) => Box::new(flate2::read::MultiGzDecoder::new(reader)),
            Some(Format::Bzip2) => Box::new(bzip2::read::MultiBzDecoder::new(reader)),
            Some(Format::Xz) => Box::new(lzma_rust2::XzReader::new(reader, true)),
            Some(Format::Zstandard) => {
                let mut decoder = zstd::Decoder::new(reader)?;
                decoder.window_log_max(MAX_ZSTANDARD_WINDOW_LOG)?;
                Box::new(decoder)
            }
        };
        self.search_stream(&mut decoder, is_library, depth + 1)
    }

    fn search_tar(
        &self,
        reader: &mut dyn Read,
        is_library: bool,
        depth: usize,
    ) -> io::Result<bool> {
        let mut archive = tar::Archive::new(reader);
        archive.set_ignore_zeros(true);
        for mut entry in archive.entries()?.map_while(Result::ok) {
            let is_library = is_library || is_wheel(&entry.path_bytes());
            if self.search_stream(&mut entry, is_library, depth)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn search_zip(
        &self,
        file: impl Read + Seek,
        is_library: bool,
        depth: usize,
    ) -> io::Result<bool> {
        let mut reader = BufReader::new(file);
        let Ok(mut archive) = zip::ZipArchive::new(&mut reader) else {
            // A truncated file lacks its index, but each member has a header of its own.
            reader.rewind()?;
            while let Ok(Some(entry)) = zip::read::read_zipfile_from_stream(&mut reader) {
                if self.search_zip_entry(entry, is_library, depth)? {
                    return Ok(true);
                }
            }
            return Ok(false);
        };
        for index in 0..archive.len() {
            if let Ok(entry) = archive.by_index(index)
                && self.search_zip_entry(entry, is_library, depth)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn search_zip_entry(
        &self,
        mut entry: zip::read::ZipFile<'_, impl Read>,
        is_library: bool,
        depth: usize,
    ) -> io::Result<bool> {
        let is_library = is_library || is_wheel(entry.name_raw());
        self.search_stream(&mut entry, is_library, depth)
    }
}

fn is_wheel(name: &[u8]) -> bool {
    name.ends_with(b".whl")
}

/// Returns fewer than `byte_count` bytes at the end of `reader`, or at an error.
fn read_bytes(reader: &mut dyn Read, byte_count: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    let _ = reader.take(byte_count).read_to_end(&mut bytes);
    bytes
}

fn iter_chunks(reader: &mut dyn Read) -> impl Iterator<Item = Vec<u8>> {
    let mut has_ended = false;
    std::iter::from_fn(move || {
        let chunk = (!has_ended).then(|| read_bytes(reader, READ_BYTES))?;
        has_ended = (chunk.len() as u64) < READ_BYTES;
        Some(chunk)
    })
}

/// Keeps enough of the previous bytes to find a credential that spans two chunks.
pub(crate) struct SearchWindow<'a> {
    search: &'a CredentialSearch,
    /// ELF files and wheels embed the keys of their self-tests, so only the cluster's own keys count.
    is_library: bool,
    bytes: Vec<u8>,
    pub has_credential: bool,
}

impl SearchWindow<'_> {
    pub fn search_bytes(&mut self, bytes: &[u8]) {
        self.is_library |= self.bytes.is_empty() && detect_format(bytes) == Some(Format::Elf);
        (self.bytes).drain(..self.bytes.len().saturating_sub(MAX_CREDENTIAL_BYTES));
        self.bytes.extend_from_slice(bytes);
        self.has_credential |= (CREDENTIAL_PATTERN.captures_iter(&self.bytes))
            .any(|captures| self.is_credential(&captures));
    }

    fn is_credential(&self, captures: &Captures) -> bool {
        if let Some(claims) = captures.name("claims") {
            let claims = BASE64_URL_SAFE_NO_PAD.decode(claims.as_bytes());
            return String::from_utf8_lossy(&claims.unwrap_or_default())
                .contains("\"issued_unix_us\"");
        }
        !self.is_library
            || get_key_line(&self.bytes, captures)
                .is_some_and(|line| self.search.cluster_keys.contains(line))
    }
}
