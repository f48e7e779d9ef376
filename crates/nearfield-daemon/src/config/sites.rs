//! Views of the cluster file. A site is a whole cluster, so code that needs one map gets one site's view.

use nearfield_membership::function::list_sites;
use nearfield_wire::Role;
use nearfield_wire::config::{DEFAULT_SITE, NodeConfig};

use crate::config::ClusterConfig;

impl AsRef<Self> for ClusterConfig {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl ClusterConfig {
    /// Returns every site of the file, also in a view, in the order of their first nodes.
    pub fn list_sites(&self) -> Vec<&str> {
        list_sites(self.list_file_nodes())
    }

    /// Returns every node of the file, including those that this view lacks.
    pub fn list_file_nodes(&self) -> &[NodeConfig] {
        self.file_nodes.as_deref().unwrap_or(&self.nodes)
    }

    /// Returns the view that has only the nodes and functions of `site`.
    pub fn select_site(&self, site: &str) -> Self {
        self.create_view(site, |node| node.site == site)
    }

    /// Like [`select_site`](Self::select_site), for a name that a user has typed.
    pub fn require_site(&self, site: &str) -> anyhow::Result<Self> {
        let sites = self.list_sites();
        anyhow::ensure!(
            sites.contains(&site),
            "the cluster file has no site {site:?}; its sites are {}",
            sites.join(", ")
        );
        Ok(self.select_site(site))
    }

    /// Returns the view of each site.
    pub fn split_sites(&self) -> Vec<Self> {
        let sites = self.list_sites().into_iter();
        sites.map(|site| self.select_site(site)).collect()
    }

    /// Returns the site of a view from [`select_site`](Self::select_site).
    pub fn get_site(&self) -> &str {
        &self.nodes[0].site
    }

    pub fn has_several_sites(&self) -> bool {
        self.list_sites().len() > 1
    }

    /// Returns whether the file has the node `name`, and this view does not.
    pub fn is_in_other_site(&self, name: &str) -> bool {
        self.find_node(name).is_none()
            && self.list_file_nodes().iter().any(|node| node.name == name)
    }

    /// Returns the name of this site's file `name`, in a directory that sites share.
    pub fn qualify_file_name(&self, name: &str) -> String {
        match self.get_site() {
            DEFAULT_SITE => name.into(),
            site => format!("{site}-{name}"),
        }
    }

    /// Returns the view of the node `name`: its site, and for a zone router all zone routers.
    pub fn select_node_view(&self, name: &str) -> Option<Self> {
        let own = self.find_node(name)?;
        Some(self.create_view(&own.site, |node| {
            node.site == own.site || [node.role, own.role] == [Role::ZoneRouter; 2]
        }))
    }

    fn create_view(&self, site: &str, is_visible: impl Fn(&NodeConfig) -> bool) -> Self {
        let file_nodes = self.list_file_nodes();
        let default_home = file_nodes.first().map_or(site, |node| &node.site);
        let mut functions = self.functions.clone();
        functions.retain(|function| function.runs_at_site(site, default_home));
        Self {
            functions,
            nodes: Vec::from_iter(file_nodes.iter().filter(|node| is_visible(node)).cloned()),
            file_nodes: Some(file_nodes.into()),
            ..self.clone()
        }
    }
}
