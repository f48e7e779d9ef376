//! `[router.https]`: the operator's own certificate, further names and TLS 1.2.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use nearfield_transport::security::{HttpsSettings, get_role_name};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::version::{TLS12, TLS13};
use tokio_rustls::rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned, SupportedProtocolVersion,
};

use crate::support::*;

/// A root, an intermediate and a server's certificate, in PEM.
struct Chain {
    root: String,
    intermediate: String,
    server: String,
    key: String,
}

fn generate_chain(name: &str) -> Result<Chain> {
    let create_authority_params = |common_name| {
        let mut params = CertificateParams::default();
        (params.distinguished_name).push(DnType::CommonName, common_name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params
    };
    let root = CertifiedIssuer::self_signed(create_authority_params("root"), KeyPair::generate()?)?;
    let params = create_authority_params("intermediate");
    let intermediate = CertifiedIssuer::signed_by(params, KeyPair::generate()?, &root)?;
    let key = KeyPair::generate()?;
    let server = CertificateParams::new([name.into()])?.signed_by(&key, &intermediate)?;
    Ok(Chain {
        root: root.pem(),
        intermediate: intermediate.pem(),
        server: server.pem(),
        key: key.serialize_pem(),
    })
}

fn write_files(directory: &Path, chain: &str, key: &str) -> Result<HttpsSettings> {
    let [certificate_file, key_file] = ["chain.pem", "key.pem"].map(|name| directory.join(name));
    fs::write(&certificate_file, chain)?;
    fs::write(&key_file, key)?;
    Ok(HttpsSettings {
        certificate_file: Some(certificate_file),
        key_file: Some(key_file),
        ..HttpsSettings::default()
    })
}

fn shake_hands(
    address: &str,
    name: ServerName<'static>,
    root_pem: &str,
    version: &'static SupportedProtocolVersion,
) -> Result<TlsStream> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(root_pem.as_bytes())?)?;
    let builder = ClientConfig::builder_with_provider(default_provider().into())
        .with_protocol_versions(&[version])?;
    let config = builder.with_root_certificates(roots).with_no_client_auth();
    let mut connection = ClientConnection::new(Arc::new(config), name)?;
    let mut socket = TcpStream::connect(address)?;
    connection.complete_io(&mut socket)?;
    Ok(StreamOwned::new(connection, socket))
}

#[test]
fn custom_certificate_and_tls_1_2_apply_only_to_https_devices() -> Result<()> {
    let (directory, chain) = (TempDir::new()?, generate_chain("*.port.test")?);
    let path = directory.path();
    write_files(path, &(chain.server + &chain.intermediate), &chain.key)?;
    let cluster = SecureCluster::start(&[
        &format!(
            "--set=router.https.certificate_file={:?}",
            path.join("chain.pem")
        ),
        &format!("--set=router.https.key_file={:?}", path.join("key.pem")),
        "--set=router.https.min_tls_version=1.2",
        r#"--set=router.https.edge_names=["edge.shared.test"]"#,
    ])?;
    let (edge, authority) = (
        cluster.local.get_node(EDGE)?,
        cluster.credentials.read_authority()?,
    );
    let token = cluster.issue_token("camera", "--prefix=/test")?;
    for version in [&TLS12, &TLS13] {
        for (name, root) in [
            ("edge.port.test", &chain.root),
            ("edge.shared.test", &authority),
            ("127.0.0.1", &authority),
        ] {
            let mut stream = shake_hands(&edge.http_address, name.try_into()?, root, version)?;
            exchange_http(&mut stream, CALL, &format_bearer(&token))?.into_result()?;
        }
    }
    let compute = cluster.local.get_node("compute-0")?;
    for (address, name) in [
        (&edge.http_address, get_role_name("node")),
        (&edge.ndn_address, get_role_name("edge")),
        (&compute.http_address, "127.0.0.1".try_into()?),
        (&compute.ndn_address, get_role_name("node")),
    ] {
        shake_hands(address, name.clone(), &authority, &TLS13)?;
        assert!(shake_hands(address, name, &authority, &TLS12).is_err());
    }
    let shared_name = "edge.shared.test".try_into()?;
    assert!(shake_hands(&compute.http_address, shared_name, &authority, &TLS13).is_err());

    // The commands work, and a function can call over HTTPS, but cannot read the key.
    let code_directory = TempDir::new()?;
    let functions_path = code_directory.path().join("functions.toml");
    let script = format!(
        r#"cat {0}/chain.pem {0}/key.pem; curl -sSf --noproxy '*' --cacert $NEARFIELD_CA_FILE -d {{}} \
            -H "Authorization: Bearer $NEARFIELD_TOKEN" https://${{NEARFIELD_HTTP_EDGES%%,*}}/v1/call/test/fault"#,
        path.display()
    );
    fs::write(code_directory.path().join("parent.sh"), script)?;
    let declaration = "[[function]]\nname = '/test/parent'\nkind = 'program'\n\
        command = ['sh', 'parent.sh']\ncalls = ['/test/fault']";
    fs::write(&functions_path, declaration)?;
    (cluster.local).run_command(&["function", "deploy", functions_path.to_str().unwrap()])?;
    let output = (cluster.local).run_command(&["call", "/test/parent", "--params", "{}"])?;
    assert!(
        output.contains("CERTIFICATE") && output.contains("params_sha256"),
        "{output}"
    );
    assert!(!output.contains("PRIVATE KEY"));
    Ok(())
}

#[test]
fn certificate_for_an_ip_address_serves_clients_without_sni_and_tls_1_2_is_off() -> Result<()> {
    let (directory, chain) = (TempDir::new()?, generate_chain("127.0.0.1")?);
    let path = directory.path().join("both.pem");
    fs::write(&path, chain.key + &chain.server + &chain.intermediate)?;
    let cluster = SecureCluster::start(&[
        &format!("--set=router.https.certificate_file={path:?}"),
        &format!("--set=router.https.key_file={path:?}"),
    ])?;
    let address = cluster.local.get_node(EDGE)?.http_address;
    shake_hands(&address, "127.0.0.1".try_into()?, &chain.root, &TLS13)?;
    let error = shake_hands(&address, "127.0.0.1".try_into()?, &chain.root, &TLS12).err();
    assert!(error.unwrap().to_string().contains("ProtocolVersion"));
    Ok(())
}

#[test]
fn files_with_a_byte_order_mark_or_without_final_newlines_keep_their_whole_chain() -> Result<()> {
    let (directory, chain) = (TempDir::new()?, generate_chain("edge.port.test")?);
    let convert_text = |pem: &str| format!("\u{feff}{}", pem.trim().replace('\n', "\r\n"));
    let text = convert_text(&chain.server) + &convert_text(&chain.intermediate);
    let settings = write_files(directory.path(), &text, &convert_text(&chain.key))?;
    assert_eq!(settings.load_certificate()?.unwrap().cert.len(), 2);
    Ok(())
}

#[test]
fn errors_name_the_file_and_the_cause() -> Result<()> {
    let (directory, chain) = (TempDir::new()?, generate_chain("edge.port.test")?);
    let Chain { server, key, .. } = &chain;
    let format_block = |label| format!("-----BEGIN {label}-----\nAAAA\n-----END {label}-----\n");
    let other_key = KeyPair::generate()?.serialize_pem();
    for (chain_text, key_text, expected) in [
        (key, key, "chain.pem has no certificate"),
        (&server[..200].into(), key, "chain.pem is truncated"),
        (&format_block("CERTIFICATE"), key, "chain.pem has a damaged"),
        (&(chain.intermediate.clone() + server), key, "must precede"),
        (server, server, "key.pem has no private key"),
        (server, &other_key, "key.pem is not the key of"),
        (
            server,
            &format_block("PRIVATE KEY"),
            "key.pem has an unsupported",
        ),
        (
            server,
            &format_block("ENCRYPTED PRIVATE KEY"),
            "key.pem has an encrypted",
        ),
    ] {
        let settings = write_files(directory.path(), chain_text, key_text)?;
        let error = settings.load_certificate().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    Ok(())
}

#[test]
fn init_keeps_edge_names_and_copies_the_key_only_to_edge_routers() -> Result<()> {
    let (directory, chain) = (TempDir::new()?, generate_chain("edge.port.test")?);
    let output_directory = directory.path().join("nearfield-cluster");
    let run_init = |hosts: &str, options: &[&str]| {
        fs::write(
            directory.path().join("hosts"),
            format!("a quay\nb yard\nc gate\n{hosts}"),
        )?;
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_nearfield"));
        command.current_dir(&directory).args(["init", "hosts"]);
        anyhow::Ok(String::from_utf8(command.args(options).output()?.stderr)?)
    };
    let has_shared_name = |node: &str| {
        let path = output_directory.join(format!("credentials/nodes/{node}.pem"));
        let der = CertificateDer::from_pem_file(path).unwrap();
        String::from_utf8_lossy(&der).contains("edge.shared.test")
    };
    assert_eq!(run_init("", &[])?, "");
    let error = run_init("", &["--edge-name=Controller.Nearfield.Internal"])?;
    assert!(error.contains("must not end in"), "{error}");
    assert_eq!(run_init("", &["--edge-name=edge.shared.test"])?, "");
    assert!(has_shared_name("edge-0") && !has_shared_name("compute-0"));

    let config_path = output_directory.join("cluster.toml");
    let keys = "[router.https]\ncertificate_file = 'credentials/chain.pem'\nkey_file = 'credentials/key.pem'";
    fs::write(
        &config_path,
        fs::read_to_string(&config_path)?.replace("[router.https]", keys),
    )?;
    let hosts = "d quay edge\ne quay compute\n";
    let error = run_init(hosts, &[])?;
    assert!(error.contains("credentials/chain.pem"), "{error}");
    write_files(
        &output_directory.join("credentials"),
        &chain.server,
        &chain.key,
    )?;
    assert_eq!(run_init(hosts, &[])?, "");
    assert!(has_shared_name("edge-3"));
    let has_key =
        |host| (output_directory.join(format!("hosts/{host}/etc/credentials/key.pem"))).exists();
    assert_eq!(["a", "d", "e"].map(has_key), [true, true, false]);
    Ok(())
}
