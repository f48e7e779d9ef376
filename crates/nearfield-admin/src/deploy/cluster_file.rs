//! Edits the cluster file in place, which keeps the operator's settings and comments.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nearfield_daemon::config::{ClusterConfig, parse_document};
use nearfield_transport::security::write_private_file;
use nearfield_wire::config::{CLUSTER_FILE_NAME, InvalidKey, NodeConfig, require};
use toml_edit::{Array, DocumentMut, Table};

use crate::deploy::bundles::{CREDENTIALS_DIRECTORY, load_bundled_config};
use crate::deploy::sites::check_homes;

const FUNCTIONS_FILE_NAME: &str = "functions.toml";

pub(crate) struct ClusterFile {
    path: PathBuf,
    document: DocumentMut,
}

impl ClusterFile {
    /// Reads the cluster file in `directory` and its nodes, or starts one that has no node.
    pub fn open(directory: &Path, has_stand_ins: bool) -> anyhow::Result<(Self, Vec<NodeConfig>)> {
        let path = directory.join(CLUSTER_FILE_NAME);
        let directory = std::path::absolute(directory)?;
        let (nodes, text) = match std::fs::read_to_string(&path) {
            Ok(text) => (
                parse_document(&path, &text, |config| {
                    validate_for_bundles(config, &directory)
                })?
                .nodes,
                text,
            ),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let stand_ins = if has_stand_ins { "\n[stand_ins]\n" } else { "" };
                (
                    Vec::new(),
                    [include_str!("../../templates/cluster.toml"), stand_ins].concat(),
                )
            }
            Err(error) => return Err(error).context(format!("cannot read {}", path.display())),
        };
        Ok((
            Self {
                path,
                document: text.parse()?,
            },
            nodes,
        ))
    }

    /// Adds to `router.https.edge_names` those of `names` that it lacks.
    pub fn add_edge_names(&mut self, names: &[String]) {
        for name in names {
            let mut item = self.document.as_item_mut();
            for key in ["router", "https"] {
                let mut table = Table::new();
                table.set_implicit(true);
                item = match item.is_inline_table() {
                    true => &mut item[key],
                    false => item[key].or_insert(table.into()),
                };
            }
            let item = item["edge_names"].or_insert(Array::new().into());
            let array = item.as_array_mut().expect("`open` has validated the type");
            if !array.iter().any(|value| value.as_str() == Some(name)) {
                array.push(name);
            }
        }
    }

    /// Validates and writes the file with `nodes`, beside a copy of `functions_file`.
    pub fn save(
        mut self,
        nodes: &[NodeConfig],
        functions_file: Option<&Path>,
    ) -> anyhow::Result<ClusterConfig> {
        self.replace_nodes(nodes)?;
        let config = parse_document(
            &self.path,
            &self.document.to_string(),
            ClusterConfig::validate,
        )?;
        if let Some(source) = functions_file {
            self.validate_functions(source)?;
            write_private_file(
                &self.path.with_file_name(FUNCTIONS_FILE_NAME),
                &std::fs::read_to_string(source)?,
            )?;
            self.document["functions_file"] = toml_edit::value(FUNCTIONS_FILE_NAME);
        } else if let Some(installed_path) = config.functions_file {
            self.validate_functions(&self.path.with_file_name(installed_path))?;
        }
        write_private_file(&self.path, &self.document.to_string())?;
        Ok(ClusterConfig::load(&self.path)?)
    }

    /// Loads a temporary cluster file that names `functions_file`, so that errors name the original.
    fn validate_functions(&self, functions_file: &Path) -> anyhow::Result<()> {
        let mut document = self.document.clone();
        document["functions_file"] =
            toml_edit::value(&*std::path::absolute(functions_file)?.to_string_lossy());
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, document.to_string())?;
        let config = ClusterConfig::load(file.path())?;
        load_bundled_config(&self.path.with_file_name(""))
            .map_or(Ok(()), |previous| check_homes(&previous, &config))
    }

    fn replace_nodes(&mut self, nodes: &[NodeConfig]) -> anyhow::Result<()> {
        let describes_node = |table: &Table, node: &NodeConfig| {
            table["name"].as_str() == Some(&node.name)
                && table["ndn_address"].as_str() == Some(&node.ndn_address)
        };
        let tables = self
            .document
            .entry("node")
            .or_insert_with(toml_edit::array)
            .as_array_of_tables_mut()
            .with_context(|| {
                format!(
                    "{} must list its nodes as [[node]] tables",
                    self.path.display()
                )
            })?;
        let previous_tables = std::mem::take(tables);
        for node in nodes {
            let previous = previous_tables
                .iter()
                .find(|table| describes_node(table, node));
            tables.push(match previous {
                Some(table) => table.clone(),
                None => Table::from_iter(toml_edit::ser::to_document(node)?.into_table()),
            });
        }
        Ok(())
    }
}

/// Also checks that the files to copy to the hosts are in `directory`, which is absolute.
fn validate_for_bundles(config: &ClusterConfig, directory: &Path) -> Result<(), InvalidKey> {
    config.validate()?;
    let resolve_path = |path: &Option<PathBuf>| Some(directory.join(path.as_ref()?));
    require(
        resolve_path(&config.credentials) == Some(directory.join(CREDENTIALS_DIRECTORY)),
        "credentials",
        format!("must be {CREDENTIALS_DIRECTORY:?} in a cluster that `nearfield init` manages"),
    )?;
    require(
        resolve_path(&config.functions_file).is_none_or(|path| path.parent() == Some(directory)),
        "functions_file",
        "must name a file in this directory; delete the key and pass the file as --functions",
    )
}
